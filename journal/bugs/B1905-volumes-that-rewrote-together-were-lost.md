# B1905: volumes that rewrote together at the quota were lost

## Found by

The model that tested the fix of [B1809](B1809-mariadb-cannot-start-at-its-quota.md).

## How it showed

Five programs of one tenant at its quota each wrote 56 MiB into a sparse file. All five lost their volumes, with status 75. On 0.8.0 each gets `ENOSPC`, and goes on. It was in no release.

## Cause

A write into a hole that the inode has forgotten looks like a rewrite. Each volume was offered the tenant's whole 64 MiB for rewrites, so four could pass the overdraft of 192 MiB together.

## Fix

That room is divided among the tenant's open volumes, by the count that divides the disk's room.

## Test

`pytest tests/clients -k B1905`.

## Cost

With many volumes open, one rewrite at the quota must be smaller: 6 MiB with ten. A volume learns of its smaller share at its next reply, so the bound is not strict while volumes are opening.
