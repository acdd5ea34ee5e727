# B108: a tenant that was written on an old ledger stays refused

## Found by

The model that tested the ledger.

## How it showed

Hosts that had forgotten took a write on the old ledger. With the newest disks back, the tenant was refused.

## Cause

The refusal is right, since serving it would lose that write. The runbook named only a boot.

## Fix

The runbook says "booted or written".

## Test

`test_a_tenant_that_was_written_on_an_old_ledger_waits_for_the_operator`.

## Cost

None.

## What failed

Nothing.
