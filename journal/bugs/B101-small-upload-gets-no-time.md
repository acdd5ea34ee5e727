# B101: a small upload got no time for its body

## Found by

The model that tested S3.

## How it showed

128 KiB that began in time, and came within its allowance, got 403.

## Cause

A small upload skipped the early look at its signature, so nothing proved that it had begun in time.

## Fix

That look is made if the body has not arrived after a second.

## Test

`tests/clients/test_s3_transfers.py`.

## Cost

One more question to the ledger for such an upload.

## What failed

Nothing.
