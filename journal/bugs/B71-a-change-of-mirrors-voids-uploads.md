# B71: a change of mirrors voids uploads

## Found by

The model that tested disks. The model that tested clients' records under faults. The model that tested S3.

## How it showed

Replacing a dead mirror fails uploads and breaks `WATCH`es. A move or SIGTERM cuts downloads.

## Cause

By reading, and not yet confirmed: Every fence voids them: `placement/src/upkeep.rs:328`, `enclave/src/session.rs:187,263`.

## Fix

None yet.

## Test

Expected to fail, and seen to fail on 0.4.0:

- `test_a_download_outlasts_a_planned_change_of_owner` in `tests/clients/bugs/test_transfers.py`
- `test_replacing_a_dead_mirror_voids_no_upload_or_watch` in `tests/clients/bugs/test_failing_disks.py`

## Cost

None yet.

## What failed

No fix has been tried.
