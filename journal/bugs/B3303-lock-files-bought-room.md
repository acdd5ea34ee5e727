# B3303: Lock files bought room past the quota

## Found by

A model, testing the fixes of runs.

## How it showed

At its quota, a program made and removed a lock file around each small file that it saved. It passed the quota by 64 MiB, and then every overwrite failed. It was in no release.

## Cause

The fix of [B3058](B3058-postgresql-could-not-restart-at-the-quota.md) gave 4 KiB for each emptied file, however little that had held.

## Fix

Emptied files give 64 KiB in all, in one run.

## Test

`pytest tests/clients -k B3303`.

## Cost

A run can overdraw the quota by 128 KiB, and each new run can again. A run that has used that up must be started afresh to get more.
