# B160: a name that was often reused brings a deleted tenant back

## Found by

The model that tested the operator's tools after the first fixes.

## How it showed

A tenant was made, the ledger was copied, and the name was deleted and made again ten times. With the copy put back, the first tenant was served and took writes, and the living one got `WRONGPASS`.
0.4.0 does the same.

## Cause

A host keeps the newest eight tombstones of a name, and an old ledger needs the oldest. `Env::read_head` then ignores the lost tenant, since the name has a living one.

## Fix

A host keeps every tombstone. Its table is now by tenant within each name, so a write looks at its own tenant's branches alone, and saves only those. Holders and `reinstate` ask for one tenant's lineages, where they asked for a whole name's.

## Test

`test_a_name_that_was_often_reused_brings_no_deleted_tenant_back`, in `tests/clients/test_ledger_long_histories.py`.

## Cost

About 1 KB of memory and of `heads` for each deleted tenant that a host has held, as it already was for those with names of their own. Not measured.

## What failed

Refusing a name while any tenant of it is lost was dropped on paper: `create --force` makes that very state on purpose.
