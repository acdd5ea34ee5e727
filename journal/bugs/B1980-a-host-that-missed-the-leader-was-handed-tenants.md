# B1980: a host that missed the leader was handed tenants

## Found by

The model that tested [the budget for cargo](../narrow-links.md). It came with that, and is in no release.

## How it showed

A busy host was cut from a group's leader, but not from its followers. Three seconds later a neighbour got SIGTERM. Three of the neighbour's tenants took no write for 2.1 s, in both of two runs.
With no cut, and on 0.8.0 with the cut, no tenant's gap was over 0.3 s. Nothing was lost, and no answer was wrong.

## Cause

A heartbeat says for how long its host has been cut off from each group. While the host's anchors get through, that length now stays near zero for 10 s, so that it keeps its tenants.
Its neighbours also read the length to decide whether it could take one of theirs. So they drained a tenant for a host that could not fence it, and waited until the offer ran out.

## Fix

A host that names a group as missed is handed none of its tenants, whatever the length. As before, that counts only if the giver has itself heard the group for a second.

## Test

`cargo test -p keelbox-sim --test placement a_busy_host_that_misses`. Without the fix, the outage is 2.2 s.

## Cost

A host is passed over once the leader has been silent to it for one time-out, usually 400 ms, where it used to take a second. A neighbour that still runs 0.8.0 goes by the length, and so can make the slow offer.
