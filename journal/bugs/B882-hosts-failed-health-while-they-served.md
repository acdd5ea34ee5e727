# B882: with no leader, hosts that served failed `/health`

## Found by

The model that read the known limits.

## How it showed

The replicas were cut off from each other. Every write was taken, and every host said that the ledger was out of reach.

## Cause

Only a leader's answers counted.

## Fix

A host also passes while most witnesses of a group answer it and it has a tenant that takes writes. One with no tenant still fails, since it cannot look an owner up.

## Test

`pytest tests/clients -k B882`.

## Cost

None.

## What failed

Nothing.
