# B1263: `status` said that the archive had every write of a tenant that was not served

## Found by

The model that tested the operator's tools.

## How it showed

A tenant was written after its last point, and its hosts restarted on empty disks. `status` said "Archive has every write" beside the refused tenant, and a recovery gave the older value.

## Cause

A host counted only the tenants that it had seen served, and went by the last head that it had seen of each.

## Fix

Every tenant that its host does not serve counts as behind. An archiver tells the owner the age of such a tenant's newest point.

## Test

`pytest tests/clients -k B1263`.

## Cost

A refused tenant counts as behind even if the archive has all its writes.

## What failed

Comparing the archive with the ledger's head lost by reasoning: a tenant may be refused because the ledger has lost its last writes.
