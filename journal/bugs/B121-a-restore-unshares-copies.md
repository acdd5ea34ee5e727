# B121: a restore unshares copies

## Found by

The model that tested the operator's tools.

## How it showed

One object of 16 MiB with 40 copies makes a backup of 16 MiB, which cannot be restored with 332 MiB free.

## Cause

By reading, and not yet confirmed: `copy_into` in `region/src/open/mod.rs` writes the value of each pointer afresh.

## Fix

None yet.

## Test

Expected to fail, and seen to fail on 0.4.0:

- `test_a_restore_needs_no_room_for_each_copy_of_an_object` in `tests/clients/bugs/test_small_promises.py`

## Cost

None yet.

## What failed

No fix has been tried.
