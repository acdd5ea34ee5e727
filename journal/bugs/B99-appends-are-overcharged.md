# B99: many appends to one key were always refused

## Found by

The model that tested Redis clients.

## How it showed

A `MULTI` of 3,000 `APPEND`s of 50 bytes got `TRYAGAIN` on an idle fleet.

## Cause

A transaction's size counted every value that it had written, though it keeps only each key's last.

## Fix

A replaced value is taken off the size. It still counts as work.

## Test

`tests/clients/test_s3_transfers.py`.

## Cost

None.

## What failed

Nothing.
