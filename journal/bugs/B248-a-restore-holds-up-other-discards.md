# B248: a restore held up the discards of other tenants

## Found by

It was the recorded cost of [B198](B198-orders-beside-a-running-restore.md).

## How it showed

While a host restored one tenant, `tenant discard` of any other failed there.

## Cause

A discard took the turn that restores take, of which a host has one.

## Fix

The host notes which tenant it is restoring, and refuses only that one's discard.

## Test

`test_a_restore_holds_up_only_the_discard_of_its_own_tenant`, in `tests/clients/test_restores.py`.

## Cost

None.

## What failed

Nothing.
