# B1961: a host refused a tenant for a rewind, and the group was not forced

## Found by

The model that tested [the forcing of a noticed rewind](../noticed-rewinds.md).

## How it showed

The ledger's disks were copied. One host then got a new tenant, and another took five writes. Both were killed within a second of the copy, and the copy was put back.
The second host started and refused its own tenant, since the ledger had gone back. But it denied the first host's tenant with `WRONGPASS`. Release 0.8.0 does the same. With 3 s more before the kill, the group was forced.

## Cause

Only a landmark forces a group. A host saves its own with each sync of `heads`, every 2 s, and an anchor makes no entry of the log. So its heads and commits can be ahead of the ledger while its landmark is not.

## The limit

The copy must be from the last seconds before every host that now runs was killed or lost its power. Nothing is lost: the other tenant is refused once its host is back, and `reinstate` brings both back. `docs/promises.md` states it.

| Try | Why it fails |
|---|---|
| A lost head or commit forces the group | It names no epoch, so a hostile host could force the group again with each replay of it |
| The landmark is written with every head | It narrows a kill's window to an idle entry's 0.5 s. After a power cut the commits are still ahead |

A stamp that named its epoch would close most of the window, at some bytes in every commit. That was not built.

## Test

`pytest tests/clients -k B1961` asserts the limit.
