# B125: a disk that is handed over is never served

## Found by

The model that tested the operator's tools.

## How it showed

With one copy, a disk that is handed to another host as the runbook says is never served, and `status` lists the only copy as a leftover.

## Cause

Only a host that the fence names could take a dead owner's tenant.

## Fix

If the owner refuses the tenant, or does not answer while no holder takes it, the target of `tenant move` boots it from its own disk, if that has a folder of it. It first asks the holders whether the ledger has gone back. A boot opens the anchored version before it fences, so a stale leftover changes nothing.

## Test

`test_an_only_copy_is_served_by_the_host_that_its_disk_is_handed_to` in `tests/clients/test_operator_promises.py`.

## Cost

None.

## What failed

The tenant does not start by itself. A host that took every leftover of a silent owner would race the owner's restart.

The first fix left out an owner that runs on an empty disk. The model that read the fix found that.
