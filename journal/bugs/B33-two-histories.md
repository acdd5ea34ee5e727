# B33: Two histories of one group matched

## Found by

The model that tested the ledger.

## How it showed

The ledger went back, ran, and was put right, but one replica kept its disk from the incident. With equal terms it rejoined with other chains
and looked well, and once it led, a rewound host served a stale value. With higher terms it won, and the two good replicas dropped their log.

## Cause

Raft matches entries by term, member and index, and a group that has gone back uses those again. No disk said what was committed, so a
high term looked like a later leader. A starting replica also removed volumes on the word of any peer, and answered for its history before it had heard any.

## Fix

Each command names its leader's start, and the snapshot keeps those names (`timeline.rs`). The log notes its last committed entry with its next frame.
A start already hears from every peer, so the one check is there (`judgement/`), and openraft sees only logs of one history. A replica that a majority
contradicts renames its folder and starts empty. With no majority on either side, the group waits for the operator.

Two cases have no fix, and both need a majority of the disks to have gone back. An entry may be left on one disk, not yet noted as committed, beside a disk of the incident that has another
committed in its place. Those are the very disks of a deposed leader and of one follower with an old disk, where the entry must go. And two histories that were both written before
format 5 have no names, and their snapshots keep no entries to compare.

## Test

The case went into `checks/model/src/replicas.rs` first, and broke "the committed log never forks" in 7 steps. `HistoriesAlwaysMatch` keeps that.
`crates/ledger/tests/ledger/histories.rs` is the seeded test, on groups of three and five. `tests/clients/test_ledger_disks.py` has both scripts' cases.

By hand, three fleets of 0.4.0 were stopped with a follower or an old leader far behind, twice behind the others' snapshots. Each opened whole, and set nothing aside.

`an_entry_that_only_one_disk_still_has_is_kept` in `judgement/tests.rs` shows the first case that has no fix, and is expected to fail.

## Cost

Format 5: 9 bytes in each entry, about 10 in each frame, and about 20 in the snapshot for each election. One more sync for each volume. A report
carries the timeline. One newest disk beside two from the incident is now set aside, so the runbook says to empty the others. Speed was not measured.

## What failed

The model refuted the first fix in 9 steps. A leader ran on while one peer restarted and the other came with a foreign log in that leader's own term. No running
majority could object, and the leader then wrote the same index anew. Raising the vote past such a leader passed the search, and random walks refuted that too:
a deposed leader still appends to its own log. A report now says whether its start has campaigned for its vote, and any other log with more of that term is its rival.

The model that tested the operator's tools then lost two newest logs that 0.4.0 had written, beside one disk from an incident under 0.5.0. They noted no commits, and a hand-over at
SIGTERM had raised their votes, so their entries were dropped as displaced. Entries of old formats now count as perhaps committed. The price is that a deposed leader's disk may be set aside at an upgrade.

Putting the start's id into Raft's log id was dropped on paper: entries would no longer match, but a foreign log with a high term would still win.

## Settled in 0.6.0

What is left is a limit, and will not be fixed: a majority of the ledger has gone back, and the running nodes cannot tell that from an honest history. See [settled limits](../settled-limits.md) for where it is stated, and what its test now asserts.
