# B870: an MD5 in a presigned URL was not checked

## Found by

The model that tested files.

## How it showed

A wrong body was stored with 200.

## Cause

Only version 2 took `content-md5` and `content-type` from a URL.

## Fix

Both versions share the list.

## Test

`pytest tests/clients -k B870`, which fails on 0.7.0.

## Cost

None.
