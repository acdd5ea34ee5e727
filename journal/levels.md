# Levels

## The problem

Links refused any version but their own, and each release wrote its newest formats at once. Rolling 0.4.0 to 0.5.0 over twelve nodes gave outages of 42 and 58 s, and a replica that
went back exited. [Upgrades](../docs/internals/upgrades.md) has what was built. Whatever a later release needs from this one had to go in now, since a released program cannot be changed.

## Decisions

**One number for the fleet, and none for each link.** Two new nodes could agree on the new level between themselves before the upgrade is finished. But messages are stored and passed on, as
Raft entries, cargo and heads, so each would need an argument that it never reaches an old node. With one number a sender asks one question, a receiver takes both shapes, and no link
is opened again when the level rises. The price is that a new release's gains wait for `upgrade finish`.

**A disk's mark only keeps programs out.** The first plan had a node read its level from its disk and tell its peers. Then one host could forge a mark during a roll, and every old node
in the fleet would exit. So the level is taken only from hosts, replicas and fences. An administrator's greeting does not count either: only its order to the ledger does, and a leader refuses a level
that it does not speak. One lying replica can still end the fleet's processes, as it can by calling them revoked.

**The mark is an empty file, and not a line of the label.** The label is rewritten in place, counts for nothing when it is damaged, and is removed to hand a disk over. A name cannot be torn.

**What a node speaks is kept apart from what it has heard.** If a greeting had one floor, a single node that was given a release too far ahead would raise everybody's.
A second bit says whether a leader has confirmed the level. Without it, a node two releases ahead cannot tell a fleet that has not finished from a peer that has only just started.
Followers do not confirm from their own state: after a restart of the whole group, one that has yet to apply the order would cut off the very leader that could commit it.

**No node exits because the ledger's level is below its oldest.** Stored data must open for ever, so a fleet that is stopped may jump any number of releases. Its leaders then raise the level.

**`upgrade finish` has one phase.** Marking every disk first would close the race with a node that goes back just after it was checked. But a command that failed halfway would then leave
a fleet that had neither finished nor a way back. With one phase the racing node is refused, and exits.

**Nodes report older peers.** The command cannot find a clone or an archiver by address. Each of those talks to the ledger several times a second, so a node names any older one that it has heard
in the last 3 s. An open link alone is not enough, since one whose other end has lost power stays open.

**A new fleet starts at its release's level** through its first leader's first command. Putting that in the formatted snapshot would let a replacement that was formatted by mistake finish an upgrade.

**`keelbox run` is not bound by the finish.** Its tenants upgrade it, and the operator cannot know when they have.

## The test of shapes

| Option | Verdict |
|---|---|
| Golden bytes of sample values | Somebody must remember the sample, and each variant |
| Tracing serde from a list of root types | The roots must be listed and public, and types that check their bytes as they are read need samples |
| Reading the source with `syn` | Chosen. It finds private types and new ones with no list, and links none of the product but the level |

It finds about 900 shapes in under a second. A function that lays bytes out by hand is known only by its digest, so a harmless edit to one trips the test, and `same-bytes` answers that in
the same commit. Field names count too, since swapping two fields of one type changes a format. It cannot see a new meaning for old bytes, nor a hand-made layout in a function
that has none of the words it looks for. Golden files and `scripts/roll` are the second line.

## Evidence

In the simulator the same code claims other levels (`checks/sim/tests/stories/upgrades.rs`). That covers rolling under load, random faults in a mixed fleet, old clones, a forged mark, a release two ahead, and a ledger that
has lost the level.

[level-7.patch](level-7.patch) is a real change, and was not merged. It has a new heartbeat between hosts, a new format for the file of heads, and a command that puts a new write into the ledger's log and snapshot.

`scripts/roll` took three hosts and three replicas from the commit before it, with 60 writes a second on each, objects, lifetimes, both releases' `keelbox run` and an archiver.

| Run | Result |
|---|---|
| Forward, back, forward, finish | 67,906 answers checked, and none wrong. Old programs then exited with 78, on their own disks and on empty ones |
| The same with `--faults 1`: kills, and clones of the other release | 56,715 answers checked, and none wrong. The longest outage was 2.6 s |
| The patch with its tests of the level made always true | It failed at the second host, which `can-stop` never let go |
| The patch's changes against a frozen level 6 | The test of shapes named all three |
