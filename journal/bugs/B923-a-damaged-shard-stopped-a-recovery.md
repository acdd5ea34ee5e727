# B923: one damaged shard stopped a fleet's recovery

## Found by

The model that tested the archive.

## How it showed

One changed byte in one manifest made `archive recover` recover nobody, and `archive list` list nobody.

## Cause

Both stopped at the first shard that they could not read.

## Fix

Both go on with the other shards, name the damaged one, and exit 1. With `--json`, `list` still prints only the error.

## Test

`pytest tests/clients -k B923` damages one of two shards.

## Cost

None.

## What failed

Nothing else was tried.
