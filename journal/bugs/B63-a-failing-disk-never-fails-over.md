# B63: a failing disk never fails over

## Found by

The model that tested disks.

## How it showed

A disk that goes read-only, hangs or fails its syncs never fails over unless a small commit meets it. `status` says `serving`, and `/health` 200.

## Cause

By reading, and not yet confirmed: Three callers report a fault. Not `enclave/src/serving.rs:66,102`, `session.rs:172,247`, `scrub.rs:24,55` or
`chores.rs:83`.

## Fix

None yet.

## Test

Expected to fail, and seen to fail on 0.4.0:

- `test_a_tenant_that_only_reads_leaves_a_disk_that_has_gone_read_only` in `tests/clients/bugs/test_failing_disks.py`
- `test_a_tenant_that_only_uploads_leaves_a_hung_disk` in `tests/clients/bugs/test_failing_disks.py`
- `test_a_tenant_that_only_uploads_leaves_a_disk_whose_syncs_fail` in `tests/clients/bugs/test_failing_disks.py`

## Cost

None yet.

## What failed

No fix has been tried.
