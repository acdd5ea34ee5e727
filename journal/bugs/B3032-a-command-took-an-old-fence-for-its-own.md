# B3032: a command took an old fence for its own

## Found by

A model, testing the archive of release 0.9.0.

## How it showed

`tenant suspend` was under way as the newest disks were put back. It exited 0, and the tenant went on taking writes. `credential revoke` did the same.

## Cause

The command had read the old ledger's head, and took the first later fence that settled its matter for its own. On the newest disks that was an order of long ago, which another had undone.

## Fix

A command that changes a tenant fails if the group is forced while it runs. A deletion need not, since nothing undoes a tombstone.

## Test

`pytest tests/clients -k B3032`.

## Cost

One more read of the ledger for each change, and another if a link has opened meanwhile.
