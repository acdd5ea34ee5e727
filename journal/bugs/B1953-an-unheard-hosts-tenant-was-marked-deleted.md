# B1953: a tenant whose host was not heard was marked deleted

## Found by

The model that tested the register of archives. [B1063](B1063-an-earlier-tombstone-excused-a-lost-tenant.md)'s test failed 2 runs in 10 on a busy machine.

## How it showed

The ledger went back to between a name's deletion and its reuse. An archiver then marked the later tenant as deleted. `archive recover` leaves such a tenant out, and a pruning erases it after `--keep`.

## Cause

The earlier tenant's tombstone was taken for that of a lost fleet's tenant's successor, unless a host spoke for the tenant. A host that the ledger had not heard since its start was not asked.

## Fix

A tombstone alone marks another tenant only in a round in which every host of the archiver's file has answered, or is revoked.

Comparing the dates in the two ids was rejected: a new ledger's first tenants have the date zero.

## Test

`pytest tests/clients -k B1953`.

## Cost

While a host is down, a lost fleet's tenant is kept longer, if its successor was deleted before it had a point. A host that the archiver's file lacks is not waited for.
