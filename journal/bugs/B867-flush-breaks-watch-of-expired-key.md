# B867: a flush broke the `WATCH` of a key that had expired

## Found by

The model that tested against public reports.

## How it showed

`EXEC` got nil after a small `FLUSHDB`, though the key had expired before the `WATCH`.

## Cause

The key was still stored, and deleting it counted as a write.

## Fix

A flush deletes expired keys in the way that spoils no watch.

## Test

`pytest tests/clients -k B867`.

## Cost

Nothing that was measured.

## What failed

Nothing else was tried.
