# B1242: a long paste lost lines

## Found by

The model that tested the clients. It was in no release.

## How it showed

On a terminal, 1,000 lines were pasted into `keelbox run -- tee notes >/dev/null`. About 370 arrived, and the status was 0. Sometimes the input ended early, and the shell ran the rest.

## Cause

Since B1124's fix, such a run takes the keyboard each time that its program reads. It then wrote the waiting lines to the program's terminal, and dropped what did not fit. Keys that had come while the terminal was raw end in a carriage return, and were taken for a line that Ctrl-D had ended.

## Fix

Those lines wait in one queue for the thread that passes all other input, which waits for room. A line gets a Ctrl-D only if it has no other end. The keyboard is not given back while keys wait.

## Test

`pytest tests/clients -k B1242`.

## Cost

On a terminal, that thread wakes every 50 ms.
