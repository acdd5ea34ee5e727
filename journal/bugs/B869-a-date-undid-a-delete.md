# B869: `If-Unmodified-Since` let a stale write undo a delete

## Found by

The model that tested files.

## How it showed

A conditional `PUT` got 200 after its object had been deleted.

## Cause

With no object, only `If-Match` was looked at.

## Fix

Nothing says when an object was deleted, so a missing one counts as modified.

Since 0.9.0 no write can depend on a date ([B1103](B1103-a-reads-date-is-after-a-write-that-it-missed.md)), so that rule is gone.

## Test

`pytest tests/clients -k B869`, which fails on 0.7.0.

## Cost

That condition also fails for a key that never existed.
