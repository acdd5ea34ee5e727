# B1402: a write in doubt forked a tenant that had lost nothing

## Found by

The model that checked its record of clients' requests against the promises.

## How it showed

One write got `UNKNOWN` while the replicas were stopped to have old disks put back. The tenant was then served and written. Seconds later it was refused as forked, and only `--keep` helped.

## Cause

An owner that had served the tenant booted again with no look at the stamps, and so cut its own commit off. The examination that B1007 added then took that commit for a lost write.

## Fix

The owner's landmark [forces the group](../noticed-rewinds.md) before its fence is taken, even if that fence was already on its way. The tenant is then refused before any fence, and `reinstate --yes` has a default.

The first fix, which level 8 keeps, had such an owner read the stamps before it made the fence. A fence that was sent again got no new look.

## Test

`pytest tests/clients -k B1402`.

## Cost

That tenant needs `reinstate`, though it has lost nothing. Release 0.7.0 served it at once. Voiding the commit would avoid that, but its anchor may have been published, so that was not tried.
