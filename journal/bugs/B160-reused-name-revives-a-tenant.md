# B160: a name that was often reused brings a deleted tenant back

## Found by

The model that tested the operator's tools after the first fixes.

## How it showed

A tenant was made, the ledger was copied, and the name was deleted and made again ten times. With the copy put back, the first tenant was served and took writes, and the living one got `WRONGPASS`.
0.4.0 does the same.

## Cause

A host keeps the newest eight tombstones of a name, and an old ledger needs the oldest. `Env::read_head` then ignores the lost tenant, since the name has a living one.

## Fix

None yet.

## Test

`test_a_name_that_was_often_reused_brings_no_deleted_tenant_back`, in `tests/clients/bugs/test_long_histories.py`, which is expected to fail.

## Cost

None.

## What failed

Nothing was built. Keeping every tombstone would end it, but each write of such a tenant looks through all of them. Or a host that has dropped any could refuse the name while a tenant of it is lost,
which needs a way out in `reinstate`.
