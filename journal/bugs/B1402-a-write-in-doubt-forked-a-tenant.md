# B1402: a write in doubt forked a tenant that had lost nothing

## Found by

The model that checked its record of clients' requests against the promises.

## How it showed

One write got `UNKNOWN` while the replicas were stopped to have old disks put back. The tenant was then served and written. Seconds later it was refused as forked, and only `--keep` helped.

## Cause

An owner that had served the tenant booted again with no look at the stamps, and so cut its own commit off. The examination that B1007 added then took that commit for a lost write.

## Fix

None yet: this is open. Such an owner should read the stamps first, as a new process does.

## Test

`pytest tests/clients -k B1402`, which is expected to fail.
