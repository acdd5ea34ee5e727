# B118: a mirror on a failed drive counts as whole

## Found by

The model that tested the core.

## How it showed

A quiet tenant's mirror has a drive that has gone read-only or died. `status` counts it as whole, its `/health` says 200, and no spare gets a copy.
With two copies the tenant is then unserved once its owner is lost.

## Cause

Confirmed. A comparison needs no write and no read, so it succeeded on a dead drive and the mirror's absence started over. Every open asked for
writing.

## Fix

A host whose disk is failing (B63) ends every claim on its copies and takes no new one. A copy that the scrub could not read must read that place
before it is compared again. Reads open their files with `Open::ToRead`, so a read-only copy can be served, copied and healed from.

## Test

`test_a_quiet_tenants_copy_on_a_failed_drive_is_rebuilt` and `test_an_only_copy_on_a_read_only_disk_is_read_and_moved_off_it` in
`tests/clients/test_disks_failing.py`. One unreadable folder on a sound disk has no test.

## Cost

None measured.

## What failed

Nothing.
