# B836: a presigned URL, sent as a header, outlasted its limits

## Found by

The model that tested files.

## How it showed

With its signature moved into `Authorization`, an expired URL read and wrote.

## Cause

Both forms have one canonical request, and the place of the signature chose the rules.

## Fix

A request that is signed in a header is refused if it has any parameter of a URL's signature. They are signed, so the holder cannot drop them.

A version 2 URL's `Expires` is now bounded as it is read, since sums with 2^64 − 1 could overflow. That has no test.

## Test

`pytest tests/clients -k B836`, which fails on 0.7.0.

## Cost

None.
