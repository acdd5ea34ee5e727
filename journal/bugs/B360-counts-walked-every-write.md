# B360: Each `DBSIZE` in a transaction walked all its earlier writes

## How it showed

`test_a_transaction_cannot_count_keys_for_ever` got `TRYAGAIN` on a busy machine, in place of the error for too much work. Its transaction held the tenant for 2.3 s of processor time, as in 0.5.0.

## Cause

A count first looks up what the blind writes replaced. It searched for those from the oldest write, though only those since the last count can be blind. That walk was 93% of the profile.

## Fix

It searches from the newest. The limit of work still charges for a whole walk, so it refuses the same transactions as before.

## Test

The same test. [two-slow-tests.md](../two-slow-tests.md) has the figures.
