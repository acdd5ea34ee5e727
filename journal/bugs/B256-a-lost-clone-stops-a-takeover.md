# B256: Beside a mirror's lost clone, a cut-off owner is not taken over (open)

## Found by

The model that read the fix of [B250](B250-an-old-port-cuts-its-host-off.md), which caused it.

## How it showed

A mirror had a clone that reached only the ledger, and the real mirror restarted. Then the owner could dial neither mirror, though they could dial it. No write succeeded in 35 s, three times of three. 0.4.0 takes over in 1 s. Nothing is lost.

## Cause

By reading: the ledger lists the clone's port, so the owner watches that mirror only there. The mirrors throw its word away, as about a port that the host has left.

## Fix

None. The fix of B250 stays. That bug needed one refused tenant and a changed address, and then cut a host off for good. This one needs three faults at once, and ends with them.

## Test

`an_owner_that_knows_only_a_clones_port_of_its_mirror_can_still_miss_that_mirror`, in `crates/placement/src/liveness.rs`, is expected to fail. It pins the cause as read, and not the outage.

## Cost

None.

## What failed

Nothing was built. An owner could go on watching a port that it has once heard, or the mirrors could accept its word that it is cut off from all hosts. Either changes when takeovers happen, and there was no time to test that.
