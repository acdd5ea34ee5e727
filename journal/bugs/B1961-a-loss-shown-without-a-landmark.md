# B1961: a host refused a tenant for a rewind, and the group was not forced

## Found by

The model that tested [the forcing of a noticed rewind](../noticed-rewinds.md).

## How it showed

The ledger's disks were copied. One host then got a new tenant, and another took five writes. Both were killed within a second of the copy, and the copy was put back.
The second host started and refused its own tenant, since the ledger had gone back. But it denied the first host's tenant with `WRONGPASS`. Release 0.8.0 does the same. With 3 s more before the kill, the group was forced.

## Cause

Only a landmark forces a group. A host saves its own with each sync of `heads`, every 2 s, and an anchor makes no entry of the log. So its heads and commits can be ahead of the ledger while its landmark is not.

## Fix

Such a host now reads the group's epoch, and has the ledger confirm the generation that has lost records. If that is still open, it gives a landmark of that epoch whose entry no log has, and the leader forces the group.
A forcing ends every generation, so the same head or commit cannot do it again. That binds the proof to an epoch with no new byte in a stamp.

| Try | Why it fails |
|---|---|
| Any lost head or commit forces the group | It names no epoch, so a hostile host could force the group again with each replay of it |
| The landmark is written with every head | It narrows a kill's window to an idle entry's 0.5 s. After a power cut the commits are still ahead |
| Stamps name their epoch | It costs bytes in every commit, and waits for level 10 |

## What is left

The host needs the ledger's head to see the loss, so this forcing comes after [the wait for hosts](../the-wait-for-hosts.md), and not within it. A lost fence or creation is not taken for proof, since it does not show which generation was open. Those make entries of the log, which a landmark shows unless the host crashed just then.

## Test

`pytest tests/clients -k B1961`.

## Cost

A loss that stopped one tenant now stops the group's until every host has answered, as any other does.
