# B76: uploads overrun the mirrors

## Found by

The model that tested disks.

## How it showed

Uploads fill the mirrors' disks, and then stall reads nine tenths of the time. The owner's folder grows to five times the quota meanwhile.

## Cause

By reading, and not yet confirmed: The owner's view of their room is stale: `enclave/src/chores.rs:29-34`.

## Fix

None yet.

## Test

Expected to fail, and seen to fail on 0.4.0:

- `test_an_upload_that_overruns_the_mirrors_stalls_no_read` in `tests/clients/bugs/test_stalled_reads.py`
- `test_a_new_generation_knows_that_its_mirror_is_full` in `tests/clients/bugs/test_stalled_reads.py`

## Cost

None yet.

## What failed

No fix has been tried.
