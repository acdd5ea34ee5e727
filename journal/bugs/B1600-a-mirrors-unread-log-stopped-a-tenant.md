# B1600: a mirror's unread log stopped a tenant that no rewind had touched

## Found by

The model that tried to break the fix of [B1201](B1201-unreadable-files-passed-for-examined.md).

## How it showed

A tenant was created after a harmless rewind. One mirror had a bad block in its log, and the other started late. The tenant waited for `reinstate --without`.

## Cause

That fix made an unread log count as silence until the tenant was settled on that host. Only serving it there settled it, so a mirror never was.

## Fix

Hosts no longer settle rewinds. The ledger [is forced once](../noticed-rewinds.md), and only a chain that it then had waits for unread blocks, until its next fence.

## Test

`pytest tests/clients -k B1600`.

## Cost

None of its own.

## What failed

At first a host also settled each copy that an owner had compared. Level 8 still does. But a host that was down during the rewind, or got a new disk afterwards, had never settled it. It borrowed the rewind from the unread mirror, and waited.
