# B3291: after a rewind, a repeated deletion deletes a name's next customer

## Found by

A model, testing the archive.

## How it showed

**It is open.** A tenant was made and deleted, and the ledger went back to before both. A stranger signed up under the name before `reinstate` had put the tombstone back. The advised repeat of the deletion then deleted the stranger. `usage` also lacked the first tenant's bill, which it now takes from the hosts.

## Cause

[The guard](B3007-repeated-deletion-deleted-the-next-customer.md) reads only the ledger's list of a name's earlier tenants, and a tombstone cannot return under a living name.

## Fix

None has been tried. The guard could ask the hosts once the group has been forced, or the ledger could take the tombstone as an earlier tenant's account. `--id` is safe.

## Test

`pytest tests/clients -k B3291`, which is expected to fail.
