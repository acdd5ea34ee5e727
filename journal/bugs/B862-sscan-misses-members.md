# B862: `SSCAN` missed members once its set was stored again

## Found by

The model that tested the Redis protocol.

## How it showed

`SUNIONSTORE s s more` amid a scan made it miss members that were always there. So did `RENAME` onto the set.

## Cause

The cursor was a slot, and the new set had other slots.

## Fix

The cursor also marks its set. If another set has taken the key, the scan starts again in the order of the members' names.

## Test

`pytest tests/clients -k B862`.

## Cost

Nothing that was measured.

## What failed

Starting again by slots was rejected, since a set that is often replaced would never be scanned to its end.

The first fix took the mark from the set's number, and every database counted those from 1, again after each flush. After a flush and the same members, a scan missed about 500 of 2,000. A new set now skips a random count of numbers, which needs no new format. Two sets have the same mark once in two million times.

Still open, with a test that is expected to fail: a member that one transaction removes and adds again moves to the last slot, and a scan misses it. The model that tried to break the second fix found that. Always scanning by names would cure it, but those cursors do not outlast the owner, as the manual promises of these.
