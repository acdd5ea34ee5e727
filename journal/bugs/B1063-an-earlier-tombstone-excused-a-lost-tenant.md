# B1063: an earlier tenant's tombstone excused one that the ledger had lost

## Found by

The model that tested the operator's tools.

## How it showed

The ledger went back to between a name's deletion and its reuse. `archive run --once` exited 0 without the refused tenant's writes, and marked it deleted.

## Cause

The archiver asked only for the name's head.

## Fix

Hosts give the ids of the tenants that they do not serve, and the archiver asks the ledger about each id, as for [B1061](B1061-a-second-recovery-left-tenants-out.md). One that a host keeps and the ledger lacks fails the run, and is not marked.

## Test

`pytest tests/clients -k B1063`.

## Cost

It needs level 8, and a running host that keeps the tenant, or the run exits 0. [B1953](B1953-an-unheard-hosts-tenant-was-marked-deleted.md) covers the mark.

## What failed

Nothing.
