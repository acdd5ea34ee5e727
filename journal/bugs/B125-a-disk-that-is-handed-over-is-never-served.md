# B125: a disk that is handed over is never served

## Found by

The model that tested the operator's tools.

## How it showed

With one copy, a disk that is handed to another host as the runbook says is never served, and `status` lists the only copy as a leftover.

## Cause

By reading, and not yet confirmed: Only a named holder may take a dead owner's tenant.

## Fix

None yet.

## Test

Expected to fail, and seen to fail on 0.4.0:

- `test_an_only_copy_is_served_by_the_host_that_its_disk_is_handed_to` in `tests/clients/bugs/test_small_promises.py`

## Cost

None yet.

## What failed

No fix has been tried.
