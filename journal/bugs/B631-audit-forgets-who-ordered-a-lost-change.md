# B631: after a reinstatement, `audit` does not say who ordered the changes that the ledger had lost

## Found by

`tests/independent/service.py`, which puts every replica back to before a suspension and a revocation.

## How it showed

Both held after `keelbox reinstate`. But `audit` listed only the reinstatement, so one tenant had a `resume` with no `suspend` before it.

## Cause

An administrator's label is only in the fence that it ordered, and those fences went with the ledger.

## Fix

Each fence repeats the last eight orders, so the head that hosts remember has them, and a reinstatement carries them on. The reinstatement is one of the eight.

If the oldest of them is new to the ledger, and is not the creation, `audit` says that earlier orders are unknown: `INCOMPLETE` in its text, and `unknown_changes` in JSON. With exactly seven lost orders it says so too, since it cannot tell.
The names themselves are a limit. They were only on the lost disks, and a head has a bounded size.

## Test

`pytest tests/clients -k B631`. The independent check no longer excuses the lost changes.

## Cost

Format 7 of a fence, at level 8. About 10 bytes for each order with short labels, and one more signature for each fence.
