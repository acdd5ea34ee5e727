# B73: reads stall when the last mirror dies

## Found by

The model that tested clients' records under faults. The model that tested disks.

## How it showed

When the last mirror dies under a writer, reads of other keys wait 5 s and fail.

## Cause

By reading, and not yet confirmed: `commit/src/gate.rs:87`, `enclave/src/committer/generation.rs:316`.

## Fix

None yet.

## Test

Expected to fail, and seen to fail on 0.4.0:

- `test_reads_of_other_keys_go_on_when_the_last_mirror_dies_under_a_writer` in `tests/clients/bugs/test_stalled_reads.py`

## Cost

None yet.

## What failed

No fix has been tried.
