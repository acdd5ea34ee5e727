# B3302: Beside idle volumes, one large write is refused though it fits

## Found by

A model, testing the fixes of runs.

## How it showed

With seven idle runs and 399 MiB free, one write of 70 MiB gets `ENOSPC`. Smaller writes work.

## Cause

The fix of [B3057](B3057-two-writers-stopped-every-overwrite.md) divides the last room among all open volumes, and a write is admitted whole.

## Fix

The division stays. A call that does not fit its share [claims its room](../room-that-was-given.md#claims) from the owner, and is refused only if the quota or the disk lacks it.

## Test

`pytest tests/clients -k B3302`, and the tests in `crates/volume/src/claims.rs`.

## Cost

It needs level 10, and a run of this release. Otherwise, with *n* volumes open and under (*n* − 1) × 96 MiB left, one call still adds at most (what is left + 96 MiB) / *n*.
A refusal asks the owner three more questions, none of which waits for the ledger.
