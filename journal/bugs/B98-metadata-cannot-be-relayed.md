# B98: much metadata could not be relayed

## Found by

The model that tested S3.

## How it showed

An object with 249 metadata entries was stored, and every read through a relay got 503.

## Cause

A relay allowed an answer only as many headers as a request.

## Fix

It allows 1,024, more than 8 KiB of metadata can make. An owner also allows for the header that a relay adds to a request.

## Test

`tests/clients/test_s3_transfers.py`.

## Cost

Not measured.

## What failed

Nothing.
