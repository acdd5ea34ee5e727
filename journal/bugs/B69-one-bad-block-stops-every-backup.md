# B69: one bad block stops every backup

## Found by

The model that tested as a new user.

## How it showed

One flipped bit on the owner fails every backup until the scrub finds it, while all copies are called whole.

## Cause

Confirmed. The backup passed the error on, and started no healing. Its script had once exited 0 without a fix, but showed the bug in 3 runs of 3 when
it was tried again.

## Fix

The backup heals what it meets and reads again. If no copy has the block and it is a dead one, its segment is left to cleaning, and the backup
[passes over it](B196-a-last-copy-cannot-be-backed-up.md).

## Test

`test_a_backup_that_meets_a_bad_block_has_it_healed` in `tests/clients/test_disks_failing.py`. The script's first backup now succeeds.

## Cost

None.

## What failed

Nothing.
