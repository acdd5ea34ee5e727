# B905: one bad sector threw a tenant between hosts

## Found by

The model that tested the hosts' disks.

## How it showed

The tenant changed hosts some 40 times in 5 s.

## Cause

The note that a mirror would serve the tenant sooner outlived the refill. So the tenant was given away each time that it came home.

## Fix

The note ends when the host begins to serve the tenant.

## Test

`test_a_tenant_that_has_come_home_to_a_healed_copy_stays`, in `tests/clients/test_disks_one_fault.py`.

## Cost

None.

## What failed

Nothing else was tried.
