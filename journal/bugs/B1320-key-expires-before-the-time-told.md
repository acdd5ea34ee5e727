# B1320: a key expired inside the script that dated it by `TIME`

## Found by

The model that checked a record of clients' requests.

## How it showed

A script ran `TIME`, `SET k 10 PXAT` 2 ms later, and `INCR k`. About one in 2,000 got 1, and left a key with no lifetime.

## Cause

A transaction reads the time before its turn. Another had meanwhile hidden keys by a later time. Expiry went by that, and `TIME` by the first.

## Fix

Before it tells the time, a transaction moves its own on to the one by which keys are hidden. If that is a change, it starts again.

## Test

`a_key_that_ends_after_the_time_that_was_told_is_alive` in `resp/src/commands/tests/time.rs`.

## Cost

Such a script runs twice. That was not measured.

## What failed

Two ways were rejected by reasoning. Telling the later time without starting again would let a later `XADD *` in that script go back on it. Giving up the turn, as in [B861](B861-time-goes-back-between-scripts.md), could lose the same race again.
