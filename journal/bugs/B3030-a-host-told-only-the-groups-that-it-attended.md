# B3030: a host told only the groups that it attended

## Found by

A model, testing the archive of release 0.9.0.

## How it showed

A write was acknowledged through a host with no copy. Its holders died, and the ledger went back. That host forced group 0, but not the tenant's group, of which it had a landmark too. The old owner returned, served the old value, and took writes on it.

## Cause

A host closed its links to a group 5 s after its last call, and gave landmarks only on links.

## Fix

A host [watches](../the-wait-for-hosts.md#reaching-every-group) every group that it does not attend, and every group enrols the hosts that it hears.

## Test

`a_host_forces_a_group_that_it_does_not_attend` in `crates/ledger/tests/ledger/gathering.rs`. The model's flaw `HostLeavesGroup`.

## Cost

Three idle links, and 1.4 probes a second, for each group in which a host has no tenant.
