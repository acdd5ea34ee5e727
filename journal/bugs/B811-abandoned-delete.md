# B811: an abandoned deletion removed the next tenant of that name

## Found by

The model that reviewed the code.

## How it showed

An API process was cut off from the ledger. Its caller gave up, deleted the tenant elsewhere, and made another. The first process then deleted that one.

## Cause

An operation ran on whatever became of its connection, even before its first read.

## Fix

An operation that has sent no change ends with its connection. One that has sent a change sees it through, but a change, move or creation of a tenant makes no further try. A move also keeps to the tenant that it first found. See `crates/admin/src/caller.rs`.

The process must see the close. If a balancer keeps the connection open, the order is still under way, and acts on the tenant that its first read finds.

## Test

`pytest tests/clients -k B811`.

## Cost

A caller that hangs up at once can no longer count on its change being made.

## What failed

Dropping every abandoned operation was rejected, since a revocation would then reach only some groups.
