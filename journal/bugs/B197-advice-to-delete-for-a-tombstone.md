# B197: `reinstate` advised deleting a living tenant to bring back a tombstone

## Found by

The model that tested the operator's tools a third time.

## How it showed

A host returned with the head of a tenant that had been deleted, and whose name was in use again. `reinstate` said to delete the living one "to bring this one back". 0.4.0 does the same.

## Cause

A taken name got one message, whatever was to be kept.

## Fix

For a tombstone it advises only `tenant discard`.

## Test

`test_nobody_is_told_to_delete_a_tenant_for_the_sake_of_a_tombstone`, in `tests/clients/test_ledger_rewinds.py`.

## Cost

None.

## What failed

Nothing.
