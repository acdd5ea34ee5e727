# B872: a failover undid a deploy

## Found by

The model that followed the manual as a user.

## How it showed

A deploy renamed the run's starting folder, and put a new release at its path. After a failover, `--restart` started the old release.

## Cause

A process's folder follows a rename, and a fresh start asked for its path anew.

## Fix

The run notes the path at its start, and enters it before it executes itself again. If nothing is there, a run with no volume exits with 125.

## Test

`pytest tests/clients -k B872`, which fails without the fix.

## Cost

None.
