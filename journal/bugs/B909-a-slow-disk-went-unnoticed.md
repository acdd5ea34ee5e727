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

`test_a_slow_disk_is_noticed_under_large_values`, in `tests/clients/test_disks_one_fault.py`.

## Cost

None was measured.

## What failed

Nothing else was built. Timing every sync would set one host's checkpoints against another's small appends.
