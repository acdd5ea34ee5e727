# B1620: a key was gone before the time that a script was told

## Found by

The model that checked a record of clients' requests.

## How it showed

On a busy tenant, a script read `TIME`, and then missed keys that ended up to 27 ms after that. It happened in 10 of about 91,000 scripts. The keys had really ended, so the time was stale.

## Cause

A transaction reads the time before its turn. Since B1320 it catches up with the time by which others have found keys expired. But the sweeper deleted keys without noting its time, and so did a write of a deadline that had passed.

## Fix

Both note it.

## Test

`no_time_is_told_from_before_the_end_of_a_key_that_has_been_deleted` in `crates/resp/src/commands/tests/time.rs`. The find's script gave no wrong answer in 46,096.

## Cost

A transaction that the sweeper has overtaken starts again if it asks the time. Nothing was timed.

## What failed

B1320's fix covered reads and counts alone.
