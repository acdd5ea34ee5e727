# B1600: a mirror's unread log stopped a tenant that no rewind had touched

## Found by

The model that tried to break the fix of [B1201](B1201-unreadable-files-passed-for-examined.md).

## How it showed

A tenant was created after a harmless rewind. One mirror had a bad block in its log, and the other started late. The tenant waited for `reinstate --without`.

## Cause

That fix made an unread log count as silence until the tenant was settled on that host. Only serving it there settled it, so a mirror never was.

## Fix

A host also settles each copy that an owner has compared, or that it owns itself. It does so at the comparison, and every 8 s or so.

## Test

`pytest tests/clients -k B1600`.

## Cost

None of its own.

## Still open

The model that tried to break this fix found another trigger. A host that was down during the rewind, or got a new disk afterwards, has never settled it. If it boots the tenant while a holder is late, it borrows the rewind from the unread mirror, and waits for `reinstate --without`.
Before B1201's last fix it served. That fix stays, since the stale reads that it stops are worse. The test's second case shows this, and is expected to fail.

The mirror could also send which rewinds it has settled. That was not built.
