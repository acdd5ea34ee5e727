# B3012: the archiver took a refused `PUT` for stored

## Found by

A model, testing the archive.

## How it showed

A bucket answered 409 to one `PUT`. `--keep 365d` was announced and never stored, or `--once` exited 0 without a revocation, or a missing pack made the archive pass for an old copy.

## Cause

The library calls every 409 `AlreadyExists`, and that was dropped for a plain `PUT`. For a conditional one it was taken as proof that the object is there.

## Fix

A plain `PUT` fails. A conditional one looks for the object, and fails if there is none.

## Test

`pytest tests/clients -k B3012`.

## Cost

One `HEAD` for each conditional `PUT` that is refused, which includes the check at an archiver's start.
