# B173: `EXEC` told of a write that was never anchored

## Found by

The model that read the fix of [B73](B73-reads-stall-when-the-last-mirror-dies.md). No release has it.

## How it showed

With both mirrors paused, a `SET` of a watched key stuck and was later lost. A transaction that only read got nil from `EXEC` at once.

## Cause

Since that fix an answer waits only for the writes that it looks at. A watch's flag is set when a write is applied, and looking at it did not count.

## Fix

A transaction that finds the flag set waits for every earlier write.

## Test

`test_no_transaction_is_told_of_a_change_that_is_never_anchored`, in `tests/clients/test_failover_reads.py`.

## Cost

Such an `EXEC` waits as long as it did in 0.4.0.

## What failed

Nothing.
