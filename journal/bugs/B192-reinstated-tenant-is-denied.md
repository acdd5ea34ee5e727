# B192: a lost tenant was denied as it was reinstated

## Found by

The model that tested the operator's tools a third time.

## How it showed

Clients that retried through the refusal got `WRONGPASS` or a 403 while `reinstate` ran, in half of the rounds.

## Cause

A host read that the ledger had no such tenant, and then checked the reports of [B52](B52-lost-tenant-is-denied.md). A reinstatement in between had ended those.

## Fix

It reads the head again before it denies a name.

## Test

`test_a_lost_tenant_is_not_denied_as_it_is_reinstated`, in `tests/clients/test_ledger_rewinds.py`.

## Cost

An unknown name costs one more round trip to the ledger.

## What failed

Nothing.
