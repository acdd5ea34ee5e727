# B1921: a witness's append counted without its note

## Found by

The model that tested the witness's [lanes](../witness-lanes.md), by reading. Release 0.8.0 has the same lines.

## How it showed

It was seen on the store's own files in a test, and not on a fleet. One append is syncing when the write of a later one fails. The first then counted, and no note named it. So the loss of its frame passed for a power cut,
as in [B802](B802-damaged-frames-passed-for-a-power-cut.md).

## Cause

One flag said that some append had failed, and any append that saw it left its note out. That is right behind a failure, since results are taken in order. But a write that fails does not wait for earlier appends, and those still reported success.

## Fix

The flag is now the number of the first frame that failed. An earlier frame is noted as usual.

## Test

`an_append_that_counts_is_noted_though_a_later_one_has_failed` in the ledger's store, which fails without the fix.

## Cost

None.

## What was rejected

Failing the earlier append too would be as safe. But the witness would then report that error in place of the real one, such as a full disk.
