# B3292: a host that reaches two replicas, but not the leader, is not heard

## Found by

A model, testing the archive.

## How it showed

The ledger and two hosts went back. A third host remembered, and one of its three paths to the ledger was down. When that replica won the election, the wait for hosts ran out, and an overwritten value was served and written on. That was 3 of 6 starts. The others refused the tenant in 0.4 s.

## Cause

A host gives its landmarks only to the leader. A follower that is greeted with a landmark which it lacks keeps that host waiting, and tells nobody.

## Fix

A host gives its landmarks to every replica, in the packet that opens the link, and again if they change while no leader answers. A follower that lacks one passes them on to its leader, for as long as the link lasts.

The leader also lists that host, with its address. Otherwise the group would be forced, and the check after that would ask everybody but the one host that knows. For the same reason a follower of a forced group passes on any host that the group has not enrolled.

The message is new, so it waits for level 10.

## Test

`pytest tests/clients -k B3292`, which shows the bug only when that replica wins the election. `a_host_that_reaches_only_one_follower_is_heard_before_anybody_is_answered`, in `crates/ledger/tests/ledger/gathering.rs`, always does.

## Cost

One message on each new link. An idle host sends nothing more.
