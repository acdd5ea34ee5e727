# B929: one emoji failed a batch delete

## Found by

The model that tested as a user.

## How it showed

A key with `&#128512;` got 400 `MalformedXML`, and nothing was deleted.

## Cause

`s3s` 0.14.1 takes references only from U+100000 up, where XML allows U+10000.

## Fix

`document::tidy`, through which every document passes, writes such characters out.

## Test

`pytest tests/clients -k B929`, which fails on 0.7.0.

## Cost

None.
