# B2361: `archive run --once` did not ask a host that the ledger had yet to hear

**Fixed.**

## Found by

[B1063](B1063-an-earlier-tombstone-excused-a-lost-tenant.md)'s test, which failed 2 runs in 10 on a busy machine.

## How it showed

The ledger went back to before a tenant was made. Just after its replicas had started, `archive run --once` exited 0, though a running host kept that tenant.

## Cause

An archiver asks only the hosts that the ledger has just heard, since no other can vouch for a point. It used the same list to look for tenants that the ledger has lost, which needs no vouching.

## Fix

Before it reports success, it also asks every other host in its file.

## Test

`pytest tests/clients -k B2361`.

## Cost

A host that hangs adds 3 s to such a run. One that does not answer is still passed over.
