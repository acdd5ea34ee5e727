# B20: an unsigned header overruled a signed one

## Found by

The model that tested S3.

## How it showed

A URL that was signed for six bytes gave the whole object with `If-Range`. `If-Match: *` lifted a signed date.

## Cause

HTTP lets three headers overrule another, and a read's headers needed no signature.

## Fix

Each of the three must be signed if the one that it overrules is.

## Test

`tests/clients/test_s3_safeguards.py`.

## Cost

None.

## What failed

Nothing.
