# B1067: a recovered fleet let a revoked host in

## Found by

The model that tested the operator's tools.

## How it showed

A revoked host's bundle joined the fleet that was recovered from the archive, and was given tenants.

## Cause

The archive had only the administrators' revocations.

## Fix

From level 8 it has the hosts' too. Before it makes a tenant, a recovery revokes each host whose order is authentic. If the new fleet has a host of that name, the recovery is refused until the operator has revoked it.

## Test

`pytest tests/clients -k B1067`.

## Cost

A new fleet cannot use a revoked host's name.

## What failed

Revoking a host of the new fleet unasked lost by reasoning: it may hold the only copy of a tenant.
