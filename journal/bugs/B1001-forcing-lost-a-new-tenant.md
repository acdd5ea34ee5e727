# B1001: forcing lost a tenant that had just been created

## Found by

The model that fixed B805.

## How it showed

A tenant was created and written to, the power failed, and the ledger was lost. The tenant was then unknown.

## Cause

A mirror synced a fence that adds a holder before its copy counted, but a creation was excepted.

## Fix

A creation counts as adding holders.

## Test

`pytest tests/clients -k B1001`.

## Cost

One more sync on each mirror before a tenant's first write.
