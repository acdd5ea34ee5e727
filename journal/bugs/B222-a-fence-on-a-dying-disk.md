# B222: a tenant that was fenced as its disk died did not fail over

## Found by

The model that looked into why the script of [B64](B64-placement-keeps-choosing-a-host-that-has-failed.md) could no longer decide. It had the spare's disk die just after the first handover.

## How it showed

The tenant stayed `booting` on the dead disk, with two good copies elsewhere, for as long as it was watched, which was up to 70 s. It showed in four runs of five.

## Cause

An owner may change a tenant's holders or quota though the version does not open. It noted that fence only when it began to serve, so it went on offering the generation before, which
the mirrors declined. By reading, that ended at the host's next reading of all its heads, within 3 minutes.

## Fix

Each boot notes its head before it opens anything.

## Test

`test_a_tenant_that_is_fenced_as_its_disk_dies_still_fails_over` in `tests/clients/test_disks_failing.py`.

## Cost

None.

## What failed

The test first passed without the fix, twice. A small value was still in the host's buffer, so the boot worked. Then the reading that follows a host's start ended the wait.
