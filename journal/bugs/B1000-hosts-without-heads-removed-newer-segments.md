# B1000: hosts that had lost their heads removed the newer segments

## Found by

Reasoning, in [leftovers](../leftovers.md).

## How it showed

Every host lost its file `heads`, and the ledger went back past a fence. The old version was served, and the later segments were strays.

## Cause

Nothing but that file showed the loss.

## Fix

The commits' [stamps](../stamps.md) show it, so the tenant is refused and nothing is removed.

## Test

`pytest tests/clients -k B1000`.

## Cost

Nobody remembers the fence of those commits, so the operator must choose them with `--keep`.
