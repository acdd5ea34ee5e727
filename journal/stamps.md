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

## Commits that a fence has cut off

A fence waits for no silent holder, so it can [leave their writes out](bugs/B1007-a-fence-hides-earlier-stamps.md). The holder must find that out when it returns.

| Option | Verdict |
|---|---|
| Make the chain unchecked, as for commits past the head | The check, the offers and the keeping of files all look only past the head. Each would need a second case |
| The holder presumes a lost head: the fence at the fork, and an anchor in the slot that the ledger gave to the next fence | Built. Refusal, the alarm, the keeping of files, `reinstate` and `discard` already work on lost heads |

The presumed anchor names the version at the fork, which was published, and the commits are offered as its tail. It names no record before it, so no chain admits it.
If the fence at the fork has expired, the holder presumes a rival of the ledger's head. That gets no default.

Generation numbers cannot tell a lost generation from the one that has used its number again, so a stamp has four bytes of its fence's hash. It has the last published slot too, which a holder
can set against the generations that it remembers without reading the ledger's history.

## The gap that is left

The ledger goes back to a copy that has all which the owner had heard when it sealed its last commit, and the power fails before any host has synced the head.

Take two runs that are alike until that commit is on the holders and its anchor has left. In the first, the power fails before the anchor arrives. In the second, the replicas' disks are copied at that moment, the anchor arrives, the write is acknowledged,
the power fails, and the copies are put back. Every disk is the same after both. So a design must do one of three things.

| It must | Which breaks |
|---|---|
| Refuse after both | A plain power cut needs no operator |
| Keep the commit after both | R14. Voids do not save this: a hostile owner can withhold its record, and a write that was told that it had failed then appears with an honest ledger |
| Make the runs differ, by syncing something on a host after the anchor and before the reply | No rule, but it undoes riding. Every write would wait for the ledger and then for a sync, and for a mirror's too if one lost disk is to be survived |

So the gap can be closed, by the third. That was not built: every write would pay for a fault that the threat model excludes.
A fleet below level 8 writes no stamps.

## The model

`checks/model/src/forcing.rs` has a rewind that the ledger cannot notice, a move to a spare, a damaged tail and a reported change. Leaving out any one fix breaks a property.
The model was finished after the code, not before it.
