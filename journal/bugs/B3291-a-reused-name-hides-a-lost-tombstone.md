# B3291: after a rewind, a repeated deletion deletes a name's next customer

## Found by

A model, testing the archive.

## How it showed

A tenant was made and deleted, and the ledger went back to before both. A stranger signed up under the name before `reinstate` had put the tombstone back. The advised repeat of the deletion then deleted the stranger. `usage` also lacked the first tenant's bill, which it now takes from the hosts.

## Cause

[The guard](B3007-repeated-deletion-deleted-the-next-customer.md) reads only the ledger's list of a name's earlier tenants, and a tombstone cannot return under a living name.

## Fix

Once the name's group has been forced, the guard also asks every host for a tombstone of that name which the ledger lacks. It refuses if one has any, or if a host does not answer, cannot read its `heads`, and is neither revoked nor waived. `--id` needs no host.

Having the ledger take the tombstone as an earlier tenant's was not built. It would come only with `reinstate`, and the repeat can come before that.

## Test

`pytest tests/clients -k B3291`.

## Cost

In a group that has ever been forced, a deletion by name asks every host two questions, and needs `--id` while one is down. If all the earlier tenant's holders have lost their disks or are revoked, nobody knows of it.
