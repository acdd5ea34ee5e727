# B641: a viewer could stop a tenant's writes

## Found by

A model's review of roles, beside the fix of [B593](B593-a-paused-owner-outlasted-the-ledger.md).

## How it showed

In the simulator, a viewer kept asking a tenant's holders for their commits beyond its head. A write then got `UNKNOWN` for want of a mirror, and the tenant booted again. Nothing was lost.
No command or API call sends that question for a viewer, so it took a client of its own.

## Cause

Hosts classed the question as one that only looks. B593's fix, written at the same time, made a mirror end its owner's attachment before it answers.

## Fix

It needs an operator, whom the host checks against the ledger's roster. Only `keelbox reinstate` sends it, and that already needed one.

## Test

`hosts_and_replicas_hold_each_role_to_its_powers`.
