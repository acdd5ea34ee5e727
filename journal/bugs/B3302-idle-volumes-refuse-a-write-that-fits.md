# B3302: Beside idle volumes, one large write is refused though it fits

It is open.

## Found by

A model, testing the fixes of runs.

## How it showed

With seven idle runs and 399 MiB free, one write of 70 MiB gets `ENOSPC`. Smaller writes work.

## Cause

The fix of [B3057](B3057-two-writers-stopped-every-overwrite.md) divides the last room among all open volumes, and a write is admitted whole.

## Fix

None has been built. The division stays, since without it writers overdraw the quota until their volumes are lost.

A run already asks the owner once more before it refuses a call, and could then be given all that is left. But three such calls at once could pass the overdraft. So the owner must give that to one volume at a time, and remember it until the write has arrived.

## Test

`pytest tests/clients -k B3302`, which is expected to fail.

## Cost

With *n* volumes open and under (*n* − 1) × 96 MiB left, one call adds at most (what is left + 96 MiB) / *n*.
