# Groups of five still wait for all peers

After a power cut of the whole fleet, a group stays down until its last replica is back or replaced, since each asks **all** its peers before
it trusts its disk. The aim was that four of five should start without the fifth. That was built and model-checked in `12bc739`, and taken out again.

## No rule can keep the promise

A group of five is promised to survive two old disks, and any replica may be cut off for any time. Take two runs.

1. A, B and C commit an entry, and it is acknowledged. The power fails. A and B come back on disks from before that entry. C is slow.
2. No such entry was ever made. The power fails, and C never returns.

A, B, D and E have the same disks and hear the same messages in both. If they serve in the second run, they lose the entry in the first.
Only an operator who knows that C is gone can tell the two apart, and says so by starting an empty replacement.

Crash vectors do not get round this. They let a replica recover from a majority that **has not** restarted, and here all have.

## What was built

It is sound if at most one disk is old while a peer is absent. A majority then has a member that is neither the asker nor the absent peer.

The hard part is an answer that the absent peer still counts. X acknowledges an entry to leader S, restarts on an old disk, and asks the other
three, who lack the entry. Y then acknowledges it too, S commits it on two real copies, and X helps the last two to elect a leader without it.
openraft cannot be made to forget an acknowledgement. So before X goes on, each peer that it asks begins a new *session* with S, and a restart begins
one too. S counts a new session's grants only in a later campaign, and its acknowledgements only once all that S then held is committed without
them. A snapshot's acknowledgement passes the same barrier. A replica waited 2 s for the last peer first, and for ever if it had seen an empty disk.

The model ran the real rule, with one campaign and one entry. It asked peers in a fixed order, and let anything happen between two answers.

| Group | Restarts | Rule | Result |
|---|---|---|---|
| 5 | 1, of any replica | as built | Sound, in 2.7 million states |
| 4 | 2, of two followers | as built | Sound, in 2.0 million states |
| 5 | 1 | no new sessions | A candidate wins with a forgotten grant, after the old leader has committed without it |
| 4 | 2 | two old disks | Two holders lose an entry, leave the third out, and elect a leader without it |
| 5 | 2 | two old disks | Broken, as below, found after 34 million states |

```text
3 campaigns, and 1 grants. 1 restarts with an older vote, and begins to leave 3 out.
Leader 0 proposes an entry, and 4 takes it.
2 grants to 3, which now leads, and 2 restarts with an older vote before 1 has asked it.
1 starts, having heard of no campaign, and takes the entry. 0 commits it, and leader 3 lacks it.
```

In the ledger's own tests four of five served within 3 s of a power cut, with one of their disks rewound. The test of the forgotten
acknowledgement at first passed with the barrier switched off: it waited for a verdict, which a leader without a quorum never sends. It had to
look at the leader's state instead.

## Why the wait won

The rule trades a promise about data for a shorter outage in a rarer case. The cost of keeping the wait is that a replica which never returns
from a power cut needs an operator, in a group of five as in one of three.

A member that dies while the others run is now [excused](excusing.md), which this argument allows.
