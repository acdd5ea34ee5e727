# B113: `MULTI` got `FENCED` though its `EXEC` ran

## Found by

The model that tested clients.

## How it showed

node-redis reports a transaction's first error, so it said "no effect" of transactions that were stored.

## Cause

A relay judged each request of a lost owner by itself.

## Fix

It answers `+OK` and `+QUEUED` in the owner's stead, and only `EXEC` gets the error.

## Test

`tests/clients/test_relays_lost_owners.py`.

## Cost

None.

## What failed

Nothing.
