# B1602: a restart stopped tenants that had been served through a rewind

## Found by

The model that tried to break the fix of [B1401](B1401-an-owner-does-not-ask-its-stand-in.md).

## How it showed

A host was dead, and the operator had finished a rewind with `reinstate --without`. After a plain restart, the other tenants with one copy waited for the dead host.

## Cause

Only a boot or a reinstatement settled a tenant, and these had had neither.

## Fix

That of [B1600](B1600-a-mirrors-unread-log-stopped-a-tenant.md): a host settles the tenants that it owns every 8 s, or less often if it is crowded.

## Test

`pytest tests/clients -k B1602`.

## Cost

A host that restarts before that still needs another `reinstate --without`.
