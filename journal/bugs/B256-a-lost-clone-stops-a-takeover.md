# B256: Beside a mirror's lost clone, a cut-off owner is not taken over

## Found by

The model that read the fix of [B250](B250-an-old-port-cuts-its-host-off.md), which caused it.

## How it showed

A mirror had a clone that reached only the ledger, and the real mirror restarted. Then the owner could dial neither mirror, though they could dial it. No write succeeded in 35 s, three times of three. 0.4.0 takes over in 1 s. Nothing is lost.

## Cause

By reading: the ledger lists the clone's port, so the owner watches that mirror only there. The mirrors throw its word away, as about a port that the host has left.

## Fix

A host goes on watching the port at which it last heard a neighbour, until another of that neighbour's ports answers. The fix of B250 stays.

## Test

`an_owner_that_can_dial_no_mirror_is_replaced_beside_a_mirrors_lost_clone`, in `checks/sim/tests/placement/failover.rs`. It replaces a unit test that was expected to fail, and
that pinned the cause and not the outage.
