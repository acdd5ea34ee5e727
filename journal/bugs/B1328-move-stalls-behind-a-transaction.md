# B1328: a move stalled behind a transaction that had ended

## Found by

The model that fixed B914, as it ran ioredis through planned moves.

## How it showed

A move stood still for 12 s, and writes got `TRYAGAIN booting`. That happened in 7 of 16 runs of up to 15 moves. 0.7.0 does not have it.

## Cause

Since B308's fix, a planned change pauses its generation instead of draining it. The last transaction to end woke the committer only in a drain.
If that transaction left no work, nothing told the committer that the pause could come to rest.

## Fix

It wakes the committer in a pause too.

## Test

`a_drain_misses_no_transaction_and_the_last_wakes_the_committer` and `the_last_transaction_before_a_pause_wakes_the_committer`, in `commit/src/shared/tests.rs`.

## Cost

Nothing.

## What failed

The first guess was that the move's target was stuck in its own earlier handover.
