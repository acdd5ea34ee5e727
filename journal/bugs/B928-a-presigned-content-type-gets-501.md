# B928: a presigned upload with a `Content-Type` got 501

## Found by

The model that tested as a user.

## How it showed

URLs from version 2 of Amazon's JavaScript SDK were refused. It spells `Content-Type`, `Content-MD5` and `Cache-Control` with capitals.

## Cause

The signature's code took such parameters for headers in either case. The screen for unknown parameters had a list of its own, in small letters.

## Fix

Both ask `signature::is_standard_header`, which now has `Cache-Control` too.

## Test

`pytest tests/clients -k B928`, which fails on 0.7.0. It signs with botocore; the JavaScript SDK itself was not run.

## Cost

None.
