# B31: A run that could not execute its program took the volume over

## Found by

The model that tested programs and volumes.

## How it showed

The program was in the volume, with another user's mode 750. The second run exited 126, and the first was killed.

## Cause

The rehearsal's mount lacked `default_permissions`, so any bit for executing was enough. For the same reason a volume that could not be entered passed.

## Fix

Every mount has the same options. The rehearsal therefore always asks the fleet for the volume's root, and joins again if the holder changes meanwhile.
A run that opens the volume and loses it before its program starts now gives 75, and not 125.

## Test

`tests/clients/test_run_starts_and_stops.py`: the two tests marked B31.

## Cost

A start takes a few more round trips. [The costs](../volume-fixes-cost.md) has the figures.

## What failed

Showing the rehearsal a file's capabilities was written and removed: the mount ignores them.
