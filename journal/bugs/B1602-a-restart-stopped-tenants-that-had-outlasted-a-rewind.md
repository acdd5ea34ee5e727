# B1602: a restart stopped tenants that had been served through a rewind

## Found by

The model that tried to break the fix of [B1401](B1401-an-owner-does-not-ask-its-stand-in.md).

## How it showed

A host was dead, and the operator had finished a rewind with `reinstate --without`. After a plain restart, the other tenants with one copy waited for the dead host.

## Cause

Only a boot or a reinstatement settled a tenant, and these had had neither.

## Fix

No tenant is served through a noticed rewind any more, since that is [a forcing](../noticed-rewinds.md). `reinstate --without` gives each a fence, which settles it in the ledger.
At level 8 a host settles the tenants that it owns every 8 s.

## Test

`pytest tests/clients -k B1602`.

## Cost

The dead host stops those tenants until that command.
