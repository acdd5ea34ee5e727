# A boot's side of riding, and the evidence for all of it

## The problem

With riding, the ledger's head may name commits that no holder has. Every boot, and every host that remembers a head, had assumed that
published means durable. Crashes and power cuts must still refuse nobody, and nor may one lost disk.

## Where a boot gets its cargo

A boot gets its head from six places: a fresh read, the sweep of a group, a rejected fence, a peer's offer, a bar, and its own drain.

| Option | Head reads that it adds | Outcome |
|---|---|---|
| Send cargo with every head | None | Not built. Rejections, offers and the sweep's pages would all carry ciphertext, for nearly no tenant |
| Always read head and cargo afresh, and go by that head | One for each boot, takeover and move | Not built. It lengthens the pause of every move and failover |
| Keep the head, and read the cargo unless the version is known to be synced here | One for a host's own boot, and one for a takeover that lacks bytes | Built |

The third is a small change to R32, which allowed only a drain to skip the read. A takeover already compares its copy, which syncs it. If the copy is then whole, so is the cargo.
The model has both new steps: `VerifyAlone`, and a read of cargo *later* than the head that the boot goes by. That is enough, since whatever the ledger has dropped meanwhile is on the holders.

A host's own boot pays one more trip to the ledger, beside the replay of its log and the opening of the region. It was not timed. A flag in the sweep's
heads, for those that have cargo, would remove it.

## Writing it

The first guess was to write the cargo and then heal as before. Reading the code showed three faults in that.

| Fault | What is done |
|---|---|
| Cargo written past the end of an old file leaves a hole. A rewound copy then looks damaged, and a blank disk gets files from a refusal | The cargo is *read* first and kept in memory. A chunk is written only once the bytes before it are there, and again in each round of healing |
| Healing asks for everything up to the version's end. No living holder has the cargo's part, so a takeover would wait 3 s for the silent owner | What is wanted from holders stops where the cargo begins |
| A clone on a disk that lacks only cargo would displace a working owner | The version is opened before any cargo is written, and such a clone gives way |

A look at one copy, for `tenant show` and `host revoke`, also takes the cargo. Otherwise a busy tenant's mirror would never be whole.
Backups, the archive and receipts go by the owner's own head, which is durable, so they needed nothing. A restore inherits the cargo of the version that it gave up, and a boot passes over that.

## What hosts remember

Hosts noted anchors from head reads in four places. Two were not on the design's list: a first boot, and the proof for a leftover, both *show* a head to the other holders, which note it. They now
show only its fence, and drop from the answer what their head has.

One gap is left. A fence that an administrator has made with no boot, while every holder is down, may name a version that only cargo completes. If the ledger is then lost too, the newest seen head does not
open, though the disks have every acknowledged write.

## The evidence

**Models.** The model of riding refutes 30 shortcuts. The tests search it whole at four sizes, of 168,000 to 867,000 states. Two shortcuts took a million states or so to find, and
random walks had not found them in a minute; leaving out steps that they do not need finds all in seconds. The chain's model runs the real gate with riders, in 249,000 states.
Of the seven larger searches in `keelbox-model riding`, only the first has been run with the new steps: two copies, three commits and a deadline, sound in 35,425,056 states.

**The simulator.** Its fleets have a ledger as near as their mirrors, so a commit is in the ledger alone for a millisecond. A new fault holds the holders up first. By itself it led 140 processes in 1,000 seeds to
take cargo that they lacked. With writes of its own, that is 191, with twice the bytes.

| Seeds | Build | Failed |
|---|---|---|
| 0 to 249 | The first with riding | 1 never ended: [B275](bugs/B275-committer-spun-behind-a-closed-gate.md) |
| 10,000 to 10,999 | With that fixed | 0 |
| 20,000 to 21,499, 22,000 to 22,999, and 400 with volumes from 1,000,010,000 | With the fault's own writes, and a limit on a tick's large riders | 0 |
| 100,000 to 101,599 | Just before riding was merged | 0 |
| 200,000 to 201,599; with volumes, 375 from 1,000,200,000 and 400 from 1,000,201,600 | `bcc94ad7`, with the planner | 0 |
| 202,000 to 204,999 | `d856b78a` | 0 |
| 205,000 to 209,999 | `972f8107` | 0 |

A seed costs about a second of one core, so the 300,000 that were wanted take 85 core-hours. They have not been played.

In seeds 20,000 to 21,499, 63,748 commits rode. Witnesses declined 1,634 riders and were sent 408 again, and 287 processes took 157 KB of cargo that their disks lacked.

**Stories.** Two shortcuts cannot show in a client's history while the ledger keeps its disks: a reply before durability, and an anchor seen from a head read. Their tests look at the disks.
The random story of a ledger that goes back passed 60 fresh seeds, from 1,000.

**The hostile host,** with three copies, on a busy machine:

| Run | Faults | Acknowledged writes | Violations |
|---|---|---|---|
| Seed 1, 60 s, only `outrun-mirrors` | 35 | 165,764 | 0 |
| Seed 2, 150 s | 23 | 396,988 | 0 |
| Seed 3, 180 s, at `bcc94ad7` | 40 | 499,484 | 0 |
