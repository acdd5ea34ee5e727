# B1281: an earlier tenant's tombstone hid a lost one from `status`

## Found by

The model that tested the operator's tools, as a lead.

## How it showed

In the state of [B1063](B1063-an-earlier-tombstone-excused-a-lost-tenant.md), `status --json` listed no tenant.

## Cause

The survey dropped whatever hosts said of a name whose head was a tombstone.

## Fix

It lists a tenant that a host refuses under such a name.

## Test

`pytest tests/clients -k B1281`.

## Cost

None.
