# B907: a full only mirror was never replaced

## Found by

The model that tested the hosts' disks.

## How it showed

With two copies, one full disk stopped a tenant's writes for good, beside an empty host.

## Cause

Such a mirror was replaced only once writes had stalled. A write that is turned away for lack of room never stalls.

## Fix

A tenant whose mirrors are all full gets a new one too.

## Test

`test_a_full_only_mirror_is_replaced`, in `tests/clients/test_disks_one_fault.py`.

## Cost

Idle tenants are copied away from such mirrors as well.

## What failed

Nothing else was tried.
