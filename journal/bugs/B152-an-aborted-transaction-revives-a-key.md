# B152: a key that an aborted transaction found gone came back

## Found by

The model that tested the core.

## How it showed

`SET k v PX 250`, another write, and then `RENAME k j` in a transaction, which was aborted with "no such key". After a failover, `GET k` gave the value.

## Cause

Only the owner knew when the lifetime had begun, so the key's deletion had to be stored before the reply left. Aborting the transaction undid that deletion with the rest.

## Fix

Undoing a transaction deletes such keys again.

## Test

`test_a_key_that_an_aborted_transaction_found_gone_stays_gone` in `tests/clients/test_expiry_promises.py`.

## Cost

That reply waits as a write does.

## What failed

Nothing.
