# B53: the upgrade refused a tenant that 0.3.0 had reinstated

## Found by

The model that tested the operator's tools.

## How it showed

A mirror was down during 0.3.0's `reinstate`. After the upgrade it showed its old head, and every holder refused the tenant.

## Cause

0.3.0 ended a dispute with restore fences two generations past the lost head. Later releases know only eras, so the head was lost and of the ledger's era.

## Fix

A head from before eras is settled by a restore fence from before eras that is two generations past it, as it was in 0.3.0.

## Test

`test_a_tenant_that_an_earlier_release_reinstated_is_served`, on a fleet that 0.3.0 left.

## Cost

Such a head costs one read of the fences.

## What failed

Nothing.
