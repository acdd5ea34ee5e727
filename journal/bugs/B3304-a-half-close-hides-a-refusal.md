# B3304: A half-close hides a refused write to `--records`

It is open.

## Found by

A model, testing the fixes of runs.

## How it showed

A program sends a write that fails, shuts its sending side, and later closes with the error unread. The run exits 0.

## Cause

Both sides have closed by then, so the unread reply causes no reset. The run knows only that the program's kernel has the error.

## Fix

None has been tried. After a late failure, the port could keep its own side open until it has seen the error read, or a reset.

## Test

`pytest tests/clients -k B3304`, which is expected to fail.

## Cost

A program that shuts its sending side must read its replies.
