# B631: after a reinstatement, `audit` does not say who ordered the changes that the ledger had lost

## Found by

`tests/independent/service.py`, which puts every replica back to before a suspension and a revocation.

## How it showed

Both held after `keelbox reinstate`. But `audit` listed only the reinstatement, so one tenant had a `resume` with no `suspend` before it.

## Cause

An administrator's label is only in the fence that it ordered, and those fences went with the ledger.

## Fix

None. It takes the loss of most of a group's disks. The operator's guide now states the limit.

## Test

The check demands the reinstatement in place of those two changes, and every other change as before.
`pytest tests/clients -k B631` shows the bug, and is expected to fail.

A host keeps only the newest fence of each branch, so a fix needs hosts to keep each fence's label too, and a reinstatement to carry those. That was not built.
