# B77: deletes free nothing on a full disk

## Found by

The model that tested disks.

## How it showed

Deletes free nothing: beside copied objects, or if under an eighth is deleted. With no inodes left, every `DEL` fails.

## Cause

By reading, and not yet confirmed: `region/src/chore/draft.rs:118`, `policy.rs:414`; the third was not traced.

## Fix

None yet.

## Test

Expected to fail, and seen to fail on 0.4.0:

- `test_deleting_every_tenth_value_makes_room` in `tests/clients/bugs/test_full_disks.py`
- `test_deleting_objects_beside_copied_ones_makes_room` in `tests/clients/bugs/test_full_disks.py`
- `test_a_disk_with_no_inodes_left_takes_deletes` in `tests/clients/bugs/test_full_disks.py`

## Cost

None yet.

## What failed

No fix has been tried.
