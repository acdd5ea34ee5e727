# B1084: an only copy on a read-only disk was neither read nor moved

## Found by

The model that tested the fixes.

## How it showed

After a restart on such a disk, the tenant never booted. No release had this bug.

## Cause

The fix of [B810](B810-files-put-back-were-not-synced.md) failed the boot if the files would not sync.

## Fix

The tenant is served, and takes no writes. It boots again once the disk is not failing.

## Test

`test_an_only_copy_that_cannot_be_synced_at_its_boot_is_moved`, in `tests/clients/test_only_copies.py`.

## Cost

None.

## What failed

Nothing else was tried.
