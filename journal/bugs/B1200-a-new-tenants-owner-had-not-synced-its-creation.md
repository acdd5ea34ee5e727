# B1200: a new tenant's owner had not synced its creation

## Found by

The model that recorded clients under faults.

## How it showed

A tenant was created while one host was down, and written to. Within 2 s the power failed, and the ledger and the one mirror's disk were lost. After `ledger force` and `reinstate` the tenant was unknown. With one copy, a rewind was enough.

## Cause

Only mirrors synced the creation's fence, which has the tenant's key ([B1001](B1001-forcing-lost-a-new-tenant.md)). The owner's copy counted without it.

## Fix

The owner syncs its heads before it answers a creation, a recovery, or a creator that asks again.

## Test

`pytest tests/clients -k B1200`.

## Cost

One sync for each creation. Creations that are under way together share it.

## What failed

The earlier sync saved every group's milestone, and two stories then showed that a starting host dialled all those groups at once. It now checks a group's milestones when it attends the group.
