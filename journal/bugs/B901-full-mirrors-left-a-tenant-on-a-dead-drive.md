# B901: full mirrors left a tenant on a dead drive

## Found by

The model that tested the hosts' disks.

## How it showed

The owner's drive died while both mirrors were full. The tenant was not served at all.

## Cause

A tenant was offered only to hosts that were willing, which a full, slow or drained one is not.

## Fix

An owner whose disk cannot serve the tenant offers it to such holders too, after the willing ones.

## Test

`test_a_full_mirror_takes_a_tenant_from_a_dead_drive`, in `tests/clients/test_disks_one_fault.py`.

## Cost

None.

## What failed

Nothing else was built. An owner that only lacks room still keeps its tenant, which would otherwise pass from one full host to the next.
