# B3293: a deletion that a timer's round lets through is not noted

## Found by

A model, testing the fix of [B3009](B3009-recovery-gave-a-deleted-customers-data-away.md).

## How it showed

A deletion waited for the archive, and `archive run --once` let it through. The archive took the tenant for living until its next round. A stranger took the name, the fleet was lost, and the name's new secret opened the deleted customer's data.

## Cause

`--once` ends when it has stored the awaited point, which is before the tombstone lands.

## Fix

The name [waits until the archive has noted the deletion](../names-and-ids.md#a-name-waits-for-the-archives), as for [B3222](B3222-skipped-archive-keeps-a-deleted-tenant-alive.md). `--once` is as it was. Having it stay for the tombstone would have left every other way to miss one.

A fleet that is lost before the next round still brings the deleted tenant back, as it undoes any change since the last round. Nobody else has had its name by then.

## Test

`pytest tests/clients -k B3293`.
