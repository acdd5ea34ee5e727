# B1048: a stream's expiry did not wake a blocked `XREADGROUP`

## Found by

A model that tested release 0.7.0.

## How it showed

The consumer waited on for a group that was gone.

## Cause

Deleting an expired key touches no watch, so that it spoils no `WATCH`.

## Fix

Deleting a stream also touches its meta, which only such consumers watch.

## Test

`pytest tests/clients -k B1048`.

## Cost

Nothing that was measured.

## What failed

Nothing else was tried.
