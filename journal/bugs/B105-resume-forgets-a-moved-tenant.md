# B105: resume forgets a moved tenant

## Found by

The model that tested disks.

## How it showed

`host resume` forgets a moved tenant if its heir was restarted.

## Cause

Confirmed. A tenant forgot a home that no longer held a copy, and a drained host holds none.

## Fix

A home also stands if an operator has moved the tenant there, or has drained it. A revoked one does not.

## Test

`test_resume_brings_back_a_moved_tenant_whose_heir_was_restarted` in `tests/clients/test_operator_promises.py`.

## Cost

While its home is drained, a tenant does not return to its heir after a failover.

## What failed

Nothing.
