# B3304: A half-close hides a refused write to `--records`

## Found by

A model, testing the fixes of runs.

## How it showed

A program sends a write that fails, shuts its sending side, and later closes with the error unread. The run exits 0.

## Cause

Both sides have closed by then, so the unread reply causes no reset. The run knows only that the program's kernel has the error.

The same held behind `QUIT`, if the program closed more than 2 s later, and for a half-close that came long after the error.

## Fix

One rule replaces three cases: a failed write gives 125 unless the program's own socket has been seen with nothing unread (`crates/resp/src/port/receipts.rs`).
That socket leaves the kernel's table once both sides have closed. So the port keeps its side open until it has seen that, or a reset.

A reply to a program that has closed brings a reset too, which would hide that it had read an earlier error. So the first reply behind a close waits for one look.

## Test

`pytest tests/clients -k B3304`.

## Cost

Only a connection with a failed write pays: one list of the sandbox's connections at its end. A program that reads its replies late waits up to 0.5 s for the close. One that waits for the close without reading waits for ever.

## What was rejected

Neither was built.

| Option | What goes wrong |
|---|---|
| Give 125 for every failure behind a half-close | `nc -N` and `socat` half-close, and read every reply |
| Tell the two resets apart by whether the last reply was acknowledged | A delayed acknowledgement makes them look alike for 40 ms |
