# B862: `SSCAN` missed members once its set was stored again

## Found by

The model that tested the Redis protocol.

## How it showed

`SUNIONSTORE s s more` amid a scan made it miss members that were always there. So did `RENAME` onto the set.

## Cause

The cursor was a slot, and the new set had other slots.

## Fix

The cursor also marks its set. If another set has taken the key, the scan starts again in the order of the members' names.

A member that one transaction removed and added again went to the last slot, where a scan missed it. The model that tried to break the second fix found that. A `MULTI` or a script now notes the slot of each member that it removes or moves. One that comes back takes its old slot, whoever is there goes to their own, and so on. So no member ends above the slot that it began in.

That was not done if the transaction had scanned the set in between, since its own scan could then miss a member that moved back up. Such a scan now goes by the slots that the members would have if removals left holes (`keyspace/homes.rs`).
No member ever lies above that slot, so its cursor holds for later transactions too.

## Test

`pytest tests/clients -k B862`.

## Cost

A `MULTI` or a script keeps up to three notes for each member that it removes, and two for each that it then adds. Nothing was timed.

## What failed

Turning such a transaction's scan into one by names caused [B1490](B1490-draining-a-set-passed-the-limit.md), and was undone.

Starting again by slots was rejected, since a set that is often replaced would never be scanned to its end.

The first fix took the mark from the set's number, and every database counted those from 1, again after each flush. After a flush and the same members, a scan missed about 500 of 2,000. A new set now skips a random count of numbers, which needs no new format. Two sets have the same mark once in two million times.

Always scanning by names was rejected, since those cursors do not outlast the owner, as the manual promises of these. Swapping a returning member with just the one in its slot is not enough: if two return in the order in which they left, the second swap moves a member up.
