# B885: `tenant clone` said that no tenant was made, and one appeared

## Found by

The model that read the known limits.

## How it showed

A slow disk left the first try in doubt, and the source's host died before the second.

## Cause

The verdict of one try was given for all of them.

## Fix

Once any try is in doubt, no later failure is final. The command looks for its tenant until its time-out, and then fails with `unavailable` and says that the tenant may still be made.

## Test

`pytest tests/clients -k B885`.

## Cost

Such a command fails only after its time-out.

## What failed

Nothing.
