# B909: a slow disk went unnoticed under large values

## Found by

The model that tested the hosts' disks.

## How it showed

A disk whose syncs took 0.7 s kept its tenants, if their writes were over 64 KiB.

## Cause

Only the log's syncs were timed, and a large commit is synced in its folder.

## Fix

Those syncs are timed too, on owners and mirrors. They stand in while the log is idle.

## Test

`a_commit_that_is_too_large_for_the_log_is_timed_too`, in `crates/store/tests/log.rs`.

## Cost

None was measured.

## What failed

A test on a restarted fleet passed without the fix too, for a reason that was not found, and was dropped. Timing every sync would set one host's checkpoints against another's small appends.
