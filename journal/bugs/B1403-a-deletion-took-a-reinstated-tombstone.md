# B1403: a deletion took a reinstated tombstone for its own

## Found by

The model that checked its record of clients' requests against the promises.

## How it showed

A name was deleted and used again, and the ledger went back to before both. `tenant delete` ran beside `reinstate --yes`, and exited 0. The later tenant was then served.

## Cause

The command had read the earlier tenant's head. `reinstate` deletes that one again before it brings the later one back, and the command ended in between.

## Fix

If the tombstone is of another era, the command asks the hosts for a lost tenant of that name, and then reads the name again. It fails if either shows another tenant.

## Test

`pytest tests/clients -k B1403`.

## Cost

None, unless a reinstatement overlaps the command.
