# B1068: the suspension of a tenant that was not served missed the archive

## Found by

The model that tested the operator's tools.

## How it showed

A tenant was suspended while its only host was down. Many rounds later the fleet was lost, and the tenant came back unsuspended.

## Cause

Only a point carried a suspension, and only an owner makes a point.

## Fix

An archiver reads such a tenant's head in each round. If the archive disagrees about its suspension, it stores an empty object whose name has the generation and the state. A recovery goes by the highest generation among those and the points.

## Test

`pytest tests/clients -k B1068`.

## Cost

One read of the ledger in each round for each living tenant that is not served. The notes are unsigned, and are never removed.

## What failed

Storing the signed head lost by reasoning: it has the tenant's name and sealed key, which pruning and `forget` would then have to erase.
