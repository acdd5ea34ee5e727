# B1100: a listing with its bucket in the host's name got the list of buckets

## Found by

The model that tested files.

## How it showed

`GET /?list-type=2` got 200 and no objects, which a sync tool may take for an empty bucket.

## Cause

Any `GET /` listed the buckets.

## Fix

It gets 501, and is told to use path-style requests, if it has an option that only a listing of objects has.

## Test

`pytest tests/clients -k B1100`, which fails on 0.7.0.

## Cost

None. Other virtual-hosted requests are still read as path-style, so a key's first part is taken for its bucket.
