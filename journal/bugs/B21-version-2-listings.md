# B21: a listing URL in version 2 listed the whole bucket

## Found by

The model that wrote [the earlier restriction](../presigned-restrictions.md).

## How it showed

With its prefix removed, a URL from boto3's defaults listed every key.

## Cause

Version 2 signs no option of a listing, so that URL equals one that never had any.

## Fix

Version 2 lists nothing: objects, buckets, uploads or parts. The 403 names the remedy.

## Test

`tests/clients/test_s3_safeguards.py`. Two older tests listed with version 2. They now use version 4, and one expects the 403.

## Cost

A program that presigns whole listings with boto3's defaults must switch to version 4.

## What failed

Refusing only the requests that carried an unsigned option, in 0.4.0.
