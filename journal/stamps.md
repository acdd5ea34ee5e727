# Stamps: letting the holders show what a ledger has lost

## The problem

An acknowledged write is on two holders, but only the ledger says that it was acknowledged. If the ledger goes back across a power cut, the holders have commits past its head.
They have those after any crash, and a crash must refuse nobody.

## Options

| Option | Verdict |
|---|---|
| Hosts sync each head before the reply | Closes the gap, but adds a trip to a mirror and a sync after every anchor |
| Refuse whenever a holder has a commit past the head | Every power cut would need an operator |
| Always keep such commits | A write that was told it had failed could appear after a plain crash |
| A commit names its owner's newest published version | Built. It shows any rewind past an earlier write of that tenant |
| A commit names the last entry of the group's log that its owner has heard of | Built. It also covers a tenant's only write, since an idle leader keeps appending entries |

A milestone is an entry's index and the first bytes of the random id of the start that wrote it. An index alone will not do, since a ledger that has gone back uses it again.

## The gap that is left

The ledger goes back to a copy that has all which the owner had heard when it sealed its last commit, and the power fails before any host has synced the head. Every disk is then exactly as it
would be if the power had failed just before that anchor arrived. No rule that reads the disks can tell the two apart. Only the first three options close this, each at its price.
A fleet below level 8 writes no stamps.

One more gap could be closed, and is open: a fence that is made while the holders of those commits are down [hides their stamps](bugs/B1007-a-fence-hides-earlier-stamps.md).

## The model

`checks/model/src/forcing.rs` has a rewind that the ledger cannot notice, a move to a spare, a damaged tail and a reported change. Leaving out any one fix breaks a property.
The model was finished after the code, not before it.
