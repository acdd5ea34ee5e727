# B3301: An input that had ended before the signal was taken for cut

## Found by

A model, testing the fixes of runs.

## How it showed

A producer finished, and the run got SIGHUP two seconds later, with bytes still in the pipe. The program never saw the end, and was killed with 125. It was in no release.

## Cause

That of [B3300](B3300-a-slow-consumer-stored-half.md).

## Fix

The same.

## Test

`pytest tests/clients -k B3301`.

## Cost

A named pipe can get a second producer, so its end is still judged again when it is read.
