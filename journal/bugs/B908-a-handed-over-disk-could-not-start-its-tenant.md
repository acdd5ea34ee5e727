# B908: a dead host's disk could not start its tenant on another

## Found by

The model that tested the hosts' disks.

## How it showed

The owner ran on an empty disk, and the last copy was in a new host. `tenant move` to that host gave up.

## Cause

The target tried its own disk only if the owner was silent or refused the tenant. An owner says `healing` for as long as any holder is away.

## Fix

The target tries its own disk on that answer too.

## Test

`test_a_dead_hosts_disk_starts_its_tenant_beside_an_emptied_owner`, in `tests/clients/test_disks_one_fault.py`.

## Cost

None.

## What failed

Nothing else was tried.
