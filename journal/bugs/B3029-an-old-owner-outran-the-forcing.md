# B3029: an old owner was answered before the forcing

## Found by

A model, testing the archive of release 0.9.0.

## How it showed

An owner was frozen and cut off, and its tenant failed over and took a write. The ledger went back while the other hosts ran and knew better. A request that waited at the old owner got the overwritten value. With one mirror cut off beside it, the fenced generation acknowledged a write.

## Cause

A link was served once its own host's landmarks had passed. Another host's forcing takes a confirmation, a close, a collection and a record, and lost the race.

## Fix

After most replicas have started together, the group [waits for its hosts](../the-wait-for-hosts.md), for 3 s. At first it did not wait for a host that it had lost, which was [B3290](B3290-the-wait-misses-a-host-that-joined-since.md).

## Test

`nobody_is_confirmed_or_witnessed_before_a_slow_host_that_knows_is_heard` and `only_a_restart_of_most_replicas_costs_the_wait` in `crates/ledger/tests/ledger/gathering.rs`. The model's flaw `WaitsForNobody`.

## Cost

After a power cut, every call to the ledger waits 3 s, the operator's too. A replica of 0.9.0 does not wait, so the promise holds once all replicas are upgraded.
