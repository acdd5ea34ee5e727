# B22: three options of writes were dropped

## Found by

The model that tested S3.

## How it showed

A bucket's tags, a copy's website redirect and a copy's malformed `if-modified-since` each got 200 and had no effect.

## Cause

The XML library skips children that it does not know. The redirect was read only with `REPLACE`. A bad date was ignored, as on a read.

## Fix

A bucket's configuration can have only a region. The redirect is set whatever the directive. The bad date gets 400.

## Test

`tests/clients/test_s3_safeguards.py`.

## Cost

None.

## What failed

Nothing.
