# B1126: a fresh start lost the files of relative flags

## Found by

The model that tested the fixes.

## How it showed

A deploy replaced the starting folder of a run with `--restart --ca ca.pem`. The new folder had no such file, so the run exited with 125 at the next failover. No release had this bug.

## Cause

Since B872's fix, the run entered the new folder before it read its flags again.

## Fix

The starting folder's path is handed to the fresh start, for the command. The run itself enters the new folder only if `--ca`, `--secret-file` and `--control` all work from there.

## Test

`pytest tests/clients -k B1126`, which fails without the fix.

## Cost

None. The run still fails if neither folder has all the files.
