# B102: a move starts a lifetime late

## Found by

The model that tested Redis.

## How it showed

A move starts a lifetime 450 ms late.

## Cause

By reading, and not yet confirmed: `resp/src/keyspace/timeline.rs:112`.

## Fix

None yet.

## Test

Expected to fail, and seen to fail on 0.4.0:

- `test_a_move_does_not_start_a_lifetime_late` in `tests/clients/bugs/test_small_promises.py`

## Cost

None yet.

## What failed

No fix has been tried.
