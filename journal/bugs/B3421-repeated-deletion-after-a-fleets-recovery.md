# B3421: after a fleet's recovery, a repeated deletion deleted the name's next customer

## Found by

A model, testing the fix of [B3291](B3291-a-reused-name-hides-a-lost-tombstone.md).

## How it showed

A tenant was deleted, and the fleet was lost before the caller had its reply. After the recovery a stranger signed up under the name. The advised repeat of the deletion deleted the stranger, and exited 0.

## Cause

The guard reads this ledger's list of a name's earlier tenants. A new ledger has never heard of the lost one's.

## Fix

A ledger whose id is not the fleet's first cannot know who had a name, so it erases no tenant by name alone.

The first idea was to exempt the tenants that it got by recovery. That is not safe: if the stranger signs up before the loss, the recovered tenant is the stranger. The test has both orders.

Telling the new ledger the archive's earlier tenants was not built. It needs a new entry in the log, and the archive does not know those that it never met, or has forgotten.

## Test

`pytest tests/clients -k B3421`.

## Cost

In a fleet that was made with `--new-ledger`, `tenant delete`, the API's `DELETE` and `archive forget` with `--config` always need the id, which the refusal prints. A program that deletes by name alone must change there.

The rule trusts the ledger's id. A fleet that was rebuilt under the first id, and filled with `--same-ledger`, is not covered.
