# B118: a mirror on a failed drive counts as whole

## Found by

The model that tested the core.

## How it showed

A quiet tenant's mirror has a drive that has gone read-only or died. `status` counts it as whole, its `/health` says 200, and no spare gets a copy.
With two copies the tenant is then unserved once its owner is lost.

## Cause

By reading, and not yet confirmed: `Folder::compare` succeeds from memory and `stat` alone, half a second after each failed scrub, so the mirror's
absence starts over. Files are also opened for writing, so a read-only copy cannot be read.

## Fix

None yet.

## Test

Expected to fail, and seen to fail on 0.4.0:

- `test_a_quiet_tenants_copy_on_a_failed_drive_is_rebuilt` in `tests/clients/bugs/test_failing_disks.py`

## Cost

None yet.

## What failed

No fix has been tried.
