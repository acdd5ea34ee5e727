# B1085: stores through a mapping stall on a full btrfs

## Found by

A test in `tests/filesystems`.

## How it showed

A program that changed a third of a mapped file's pages on a full disk had not ended after 300 s, in each of three runs on a busy machine, one of them before the fixes of B900 to B909. It ends on ext4. On XFS it has ended, and once timed out on a very busy machine.

## Cause

Not traced.

## Fix

None. **It is open.**

## Test

`test_stores_through_a_mapping_go_on_when_the_disk_is_full[btrfs]`, which runs only with `--runxfail`.

## Cost

None.

## What failed

No fix was tried. The suite was added to `scripts/test`, and taken out again after the time-out on XFS.
