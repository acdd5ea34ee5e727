# B1071: a new archive's folder was not synced into its parent

## Found by

Reading the code.

## How it showed

It has not been seen. A power cut soon after the first round could take the folder away, with all its points.

## Cause

The archiver made the folder and synced only what it put inside.

## Fix

It syncs the parent of each folder that it makes.

## Test

`pytest tests/clients -k B1071`. It cannot cut the power, so it lists what the archiver syncs.

## Cost

None.

## What failed

Nothing.
