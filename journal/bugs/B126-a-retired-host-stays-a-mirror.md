# B126: a retired host stays a mirror

## Found by

The model that tested the operator's tools.

## How it showed

After one of three hosts is retired, every tenant keeps it as a mirror, and is short of a copy for good.

## Cause

By reading, and not yet confirmed: `needs` in `placement/src/upkeep.rs` replaces and adds mirrors, and never drops one.

## Fix

None yet.

## Test

Expected to fail, and seen to fail on 0.4.0:

- `test_a_fleet_that_shrinks_to_two_hosts_misses_no_copy` in `tests/clients/bugs/test_small_promises.py`

## Cost

None yet.

## What failed

No fix has been tried.
