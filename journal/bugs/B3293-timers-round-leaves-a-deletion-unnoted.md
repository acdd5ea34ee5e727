# B3293: a deletion that a timer's round lets through is not noted

## Found by

A model, testing the fix of [B3009](B3009-recovery-gave-a-deleted-customers-data-away.md).

## How it showed

A deletion waited for the archive, and `archive run --once` let it through. The archive took the tenant for living until its next round. A stranger took the name, the fleet was lost, and the name's new secret opened the deleted customer's data.

## Cause

`--once` ends when it has stored the awaited point, which is before the tombstone lands.

## Fix

None is built. `--once` should ask the hosts which deletions wait, go on while any does, and then make one more round. Until then, run it once more after such a deletion.

## Test

`pytest tests/clients -k B3293`, which is expected to fail.
