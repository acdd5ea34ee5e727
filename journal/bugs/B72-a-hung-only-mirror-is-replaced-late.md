# B72: a hung only mirror is replaced late

## Found by

The model that tested disks.

## How it showed

A hung disk on the only mirror stops writes for 10 s, where 4 are promised.

## Cause

By reading, and not yet confirmed: Probably the stall limit of 5 s.

## Fix

None yet.

## Test

Expected to fail, and seen to fail on 0.4.0:

- `test_an_only_mirror_whose_disk_hangs_is_replaced_soon` in `tests/clients/bugs/test_failing_disks.py`

## Cost

None yet.

## What failed

No fix has been tried.
