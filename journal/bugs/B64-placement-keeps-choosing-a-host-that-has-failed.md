# B64: placement keeps choosing a host that has failed

## Found by

The model that tested disks. The model that tested clients' records under faults.

## How it showed

A spare with a dead disk makes healthy tenants boot every 4 s for ever. A rebuild swaps between two dead disks, and a drain keeps choosing a mirror
that is cut off.

## Cause

Confirmed, and there were three. A host with a dead disk, or with no ledger, still said that it was willing. No failed handover was remembered. A
rebuild chose among spares without seeing that one was the holder which it had just given up.

## Fix

A failing disk makes a host unwilling (B63), and `can_own` passes over one that has lost the tenant's ledger group. `placement/src/setbacks.rs`
doubles the pause after each failed handover, and puts other hosts first. A former holder that takes no bytes is no spare.

## Test

The three tests marked B64 in `tests/clients/test_disks_failing.py`, and the unit test in `setbacks.rs`. The script
`spare_with_dead_disk_reboots_healthy_tenants` can no longer decide: it begins when a tenant is offered to the dead spare, and none is in its 120 s. That is right: the
spare says `disk failing` before it has been well for the 10 s after which it would be filled. In one run with the script's wait taken out, it said so after 1.2 s, and no tenant was fenced. A disk
that dies just after a handover showed [B222](B222-a-fence-on-a-dying-disk.md).

## Cost

A tenant that could stay where it is may wait up to 5 minutes for another try at a host that says it is well and keeps failing.

## What failed

Making a host unwilling whenever it misses any ledger group was not built: one group that is down would stop every drain and rebuild in the fleet.
