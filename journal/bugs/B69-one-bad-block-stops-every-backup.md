# B69: one bad block stops every backup

## Found by

The model that tested as a new user.

## How it showed

One flipped bit on the owner fails every backup until the scrub finds it, while all copies are called whole.

## Cause

By reading, and not yet confirmed: `node/src/admin/backup.rs:48-66` starts no healing.

## Fix

None yet.

## Test

Expected to fail, and seen to fail on 0.4.0:

- `test_a_backup_that_meets_a_bad_block_has_it_healed` in `tests/clients/bugs/test_failing_disks.py`

## Cost

None yet.

## What failed

No fix has been tried.
