# Removing a copy only on proof

## The problem

At `fd6e830`, six hosts that ran for 25 s on the other cell's disks erased every segment, and so did a staging fleet on a live fleet's. Each host reasoned
correctly from a premise that an operator can break: that this disk is its own, and this ledger the right one.

These were the places that removed a tenant's bytes.

| Place | It went by | Now |
|---|---|---|
| A copy that a head does not name | That head, read twice | A fresh read, descent, and the owner's word that every mirror is whole |
| Other ids in a name's folder, at the look through the disk | The name's head | That id's own tombstone |
| The same, when a mirror looked into a silent owner | The name's head | The same |
| Strays, on the owner after its boot and on a mirror at each comparison | The new fence | A fresh read, and no lost head of that generation or a later one |
| Segments that cleaning has emptied | A published version | The same for the generation's own. Inherited ones are strays |
| The log's replay, and the file of heads | Whatever the fleet's key does not open is damage | A disk on which it opens nothing is refused |

The first five are now one task for each tenant, in `crates/mirror/src/hold/leftovers.rs`. The last was not in the report. It matters because the newest
acknowledged writes are only in the log.

## Decisions

**A label and a proof, and not one of them.** A label alone fails on the disks of earlier releases and with an old ledger. A proof alone leaves a foreign
log to be replayed away, and hosts that run on with every tenant refused.

**A disk without a label is not labelled at once.** The first idea was to label whatever a node starts on. A slip during the upgrade would then brand six
disks with wrong names, and the right hosts would refuse them. So a host labels an empty disk at once, and any other when most copies on it are its own.
After a swap of only two hosts' disks each is refilled and labelled for its new host, which is then right. A replica's files do not say which member wrote them, so it
labels any disk of its own ledger.

**A damaged label is no label.** Otherwise one flipped bit would keep a host down that could have healed. The price is that a label guards against slips only.

**Strays do not wait for whole holders.** A mirror that returns with a full disk must drop its strays before it can become whole, so that would never end.
The head's version does not need a stray in any case. Only a lost head can, so the proof is about lost heads, and a holder that does not answer is left out of it.

**What a lost head needs is judged by generation.** The exact list would need that version opened, on a copy that may be partial. Sparing every segment up to
its generation costs at most the tenant's size at that time, since a reinstatement goes above every generation reported and cleaning goes on there. Stopping all removal
while a head is kept was the simpler choice, and would have let a disk fill without bound.

**The owner is asked, and not each holder.** It already knows which mirrors are whole, so the proof is one call and opens no file.

## A drive that is mounted late

| Option | Verdict |
|---|---|
| `RequiresMountsFor=` | Built. It covers only units, and only drives in `fstab` |
| Create new files exclusively | Built. It stops the reported overwrite, but the next append opens the file by name again, and a snapshot is renamed over the real one |
| Check the device before each call | A further call for each sync, and still a race. Not built |
| Open the folder once, and find every path from there | Built, in `crates/machine/src/drive.rs`. No further call, and no race. A watcher ends the process when the path leads to another mount |

A folder that is replaced on the same filesystem is followed, since that is how disks are emptied and rewound.

## What is left

- Two replicas of three that start on empty mount points are a majority that has lost its disks. No process can tell that from two replaced drives.

## What the checks found

| Check | Result |
|---|---|
| Simulator: five kinds of slip under load, on the disks of three releases (`checks/sim/tests/slips.rs`) | Each of the 15 pairs passes, and so do 120 seeds with two slips each. It catches each old rule when that is planted: an unnamed copy, another id, and any disk |
| Real processes: swapped cells, a staging fleet, and a late mount (`crates/keelbox/tests/fleet/slips.rs`) | Pass. A link to another filesystem stands for the mount; a real bind mount, tried once, does the same |
| A given-up head beside 600 writes with cleaning | Whole on every host until it is discarded |

The real staging fleet found a fault in the first version of the check for a foreign disk. A staging fleet had run on a disk with no label and no heads, and left its own heads there. The right
host then took the disk for the staging fleet's. Heads now count against a disk only if they explain every copy on it.

The simulator showed the window that adoption leaves: a disk from an earlier release has no label for its first 5 to 15 s, and a slip in that time meets only the proof.
