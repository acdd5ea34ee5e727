# B105: resume forgets a moved tenant

## Found by

The model that tested disks.

## How it showed

`host resume` forgets a moved tenant if its heir was restarted.

## Cause

By reading, and not yet confirmed: `placement/src/failover.rs:33`.

## Fix

None yet.

## Test

Expected to fail, and seen to fail on 0.4.0:

- `test_resume_brings_back_a_moved_tenant_whose_heir_was_restarted` in `tests/clients/bugs/test_small_promises.py`

## Cost

None yet.

## What failed

No fix has been tried.
