# B191: a flush in the background did not break a `WATCH`

## Found by

The model that tested the core a third time.

## How it showed

After `FLUSHDB` of 300,000 keys, an empty `MULTI` that had watched one of them succeeded. 0.4.0 answers nil.

## Cause

Since reads wait only for what they look at, `EXEC` no longer looked at a watched key with no lifetime, and so did not wait for the flush to reach it.

## Fix

It waits for a flush first.

## Test

`test_a_flush_in_the_background_breaks_a_watch`, in `tests/clients/test_expiry_promises.py`.

## Cost

None.

## What failed

Nothing.
