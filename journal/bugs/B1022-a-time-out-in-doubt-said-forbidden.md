# B1022: a time-out in doubt could say `forbidden`

## Found by

The model that reviewed the operator's orders, by reading.

## How it showed

It was never seen.

## Cause

If any replica had refused the command's link, as one of another release does, every time-out of the ledger was called `forbidden`. That says that nothing was changed.

## Fix

It is `unavailable` once the process has sent any change.

## Test

None.

## Cost

None.

## What failed

Nothing.
