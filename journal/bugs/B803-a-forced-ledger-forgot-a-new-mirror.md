# B803: a forced ledger forgot a new mirror

## Found by

The model that tested the ledger.

## How it showed

A tenant had failed over to one holder and a spare. The ledger lost that fence, and the holder lost its disk. After `ledger force` the old version was served and written on, while the spare, which had every write, was still down.

## Cause

The check heard only the holders that the old head names, and took an emptied holder's "nothing" for proof.

## Fix

Hosts save which hosts they have heard of. The check waits for all of those, and `reinstate` names the silent ones.

## Test

`pytest tests/clients -k B803`, and `OnlyNamedHostsAreHeard` in the model of forcing.

## Cost

After a forcing, one dead host holds up every tenant of the group, until it starts, is revoked, or `reinstate --without` waives it.
