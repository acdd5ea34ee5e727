# B1513: replicas with empty disks never found a peer that had moved

## Found by

The independent check of the runbook, which had not been run since 0.7.0.

## How it showed

One replica was replaced at a new address. The other two later lost their disks, and still had their first bundles. They dialled the old address for ever, though the new machine kept calling them. `status` never offered `ledger force`.

## Cause

A replica took a peer's address only from a start that it had already named. The two could not name each other, since the empty ones had once been excused and had forgotten their numbers. To learn those, they had to call the peer.

## Fix

It also takes the address while it names no start of that peer. An address is only a hint, and the certificate decides who answers.

## Test

`members_that_were_once_excused_and_lose_their_disks_find_a_peer_that_has_moved`, in `ledger/tests/ledger/excusing.rs`.

## Cost

None.
