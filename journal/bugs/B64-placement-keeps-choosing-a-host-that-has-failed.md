# B64: placement keeps choosing a host that has failed

## Found by

The model that tested disks. The model that tested clients' records under faults.

## How it showed

A spare with a dead disk makes healthy tenants boot every 4 s for ever. A rebuild swaps between two dead disks, and a drain keeps choosing a mirror
that is cut off.

## Cause

By reading, and not yet confirmed: `placement/src/health.rs:119`; `balance.rs:155` and `upkeep.rs:202` forget failed tries.

## Fix

None yet.

## Test

Expected to fail, and seen to fail on 0.4.0:

- `test_a_spare_with_a_dead_disk_does_not_boot_healthy_tenants_again_and_again` in `tests/clients/bugs/test_failing_disks.py`
- `test_a_rebuild_does_not_swap_between_two_dead_disks` in `tests/clients/bugs/test_failing_disks.py`
- `test_a_drain_passes_over_a_mirror_that_is_cut_off_from_the_ledger` in `tests/clients/bugs/test_failing_disks.py`

## Cost

None yet.

## What failed

No fix has been tried.
