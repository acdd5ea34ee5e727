# B3040: a lost tombstone was not put back

## Found by

A model, testing the archive of release 0.9.0.

## How it showed

A tenant was deleted, and the ledger lost its disks. After `reinstate`, two hosts got new disks, and the third an old one. The advised `reinstate --yes` then served the deleted tenant's data.

## Cause

No host reported a tombstone that the ledger lacked, and `reinstate` left out a tenant of which it saw nothing else. So the deletion lived only in `heads`.

## Fix

A holder reports such a tombstone when the operator asks, and `reinstate` starts the chain with it. It refuses nobody meanwhile.

The ledger takes no tombstone under a name that a living tenant has. If the name was given away between the forcing and `reinstate`, the tombstone stays out until that tenant is deleted. The old data cannot come back meanwhile, for the same reason.

## Test

`pytest tests/clients -k B3040`.

## Cost

`reinstate` makes one read for each tombstone on each holder, and one fence for each that is lost.
