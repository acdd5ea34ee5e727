# A replica that runs beside its replacement

## The problem

An operator replaces a replica that looks dead, and the old process is still running. At `c053320` that could fork the ledger: with a
partition, two different anchors for one slot were both `Published`. Two scripted tests showed it, in two ways.

- **A starting replica never asked a peer again.** The replacement got A's answer, and waited for B. The old process was displaced at A,
  started again and took its place back at both. The replacement then reached B, and had all its answers. Each twin had one peer.
- **A restarted replica trusted whichever twin spoke first.** A forgot that the old process had been replaced, and took it back. B kept
  the replacement.

The wrong guess is in [R19 on openraft](ledger-recovery.md): "to the group, each switch is a restart on an old disk". That holds only if
all peers switch together. It was argued, and tested with two live processes and no partition. The model had no start ids at all.

## The options

| Option | Outcome |
|---|---|
| Ask each peer once | The fault. Kept as the planted bug `OneRound`; the model breaks it in 10 steps |
| A second round that checks only that each peer still names this start | Stops the first way and not the second. Kept as `NoAgreement`; the model breaks it in 14 steps |
| Number the starts, and let the highest win | Not built. The number would be on the disk that a replica must distrust, or come from a clock |
| Two rounds, and every peer names the same starts for the whole group | Built. No counterexample |

A restarted replica has forgotten which starts were replaced, and its peers have not. Agreement on the whole group is how it inherits that.

## Decisions in building it

**An introduction names the start that it is for.** "Never return to a replaced id" protects only a start that saw the replacement. A link
outlives a group's start, so a probe can arrive late at a later start, which has never heard of its sender. That start would take a
replaced process back after it had agreed. So a peer notes an asker only if the probe names the peer's present id. A first round thus takes
two exchanges with each peer, and a start takes three round trips where it took one. This was found by reasoning, not by a failure.

**Asking again introduces nobody.** A replica below its floor asks again. If that displaced its twin, it would rejoin with no agreement.

**The vote and the floor come from the round that agreed.** Every answer in it is from the start that all the others name, and was read
after that start stopped talking to the replaced ones.

**Raft compares starts between the two ends of each exchange, and not between two followers.** In a group of three that is the same thing.
In a group of five, a majority has two followers. Two stricter rules were considered and dropped:

- Require every answer to name the same starts for the whole group. A replica that introduces itself to one peer and then dies would stop
  the two that are left.
- Compare the followers' answers pair by pair. openraft cannot take back an acknowledgement that it has counted, so the later answer would
  have to be refused. That is the live follower's, when the earlier one came from a start that has died.

Neither is needed. A leader or candidate holds the entry or the vote that it counts answers for. A follower's next start asks all its peers.
Either it hears from that leader, and takes over the entry or the vote, or every member names another start of the leader, which then gets
no more answers. This is argued, and tested by a script and by the simulator. The model has three replicas. Where hosts count answers and no
replica holds the count, the argument fails, and each pair must be compared with `Starts::name_each_other`.

**Replaced ids are kept for as long as the start runs.** They are 8 bytes each. Two twins that displace each other add one every second or two.

## The price

A peer that restarts while the others name a twin that it cannot reach now waits. One of the two tests had waited for exactly that start to
finish. It now waits as long, tries the same fork, checks that the peer is still starting, and checks that the group recovers. It forks under
both planted bugs, and so does its sibling with five replicas.

## What the checks found

| Check | Result |
|---|---|
| Model: two restarts, one campaign, one entry | No counterexample in 694,012 states |
| Model: one twin, one restart, one campaign, one entry | None in 1,368,088. The tests run this and the one above |
| The same with one late probe | None in 11,218,134 |
| Simulator, with twins among its faults | No failure in seeds 0 to 2,199. Seeds 200 to 2,199 had 1,439 plain twins and 1,475 with a split |
| Simulator with `OneRound`, seeds 0 to 199 | Caught at seed 76 |
| Simulator with `NoAgreement`, seeds 0 to 199 | Not caught |

So the model guards both planted bugs. A likely reason for the miss is that a restarted peer learns the replacement's address from the others,
dials it, and is still waiting when the split ends.

The twins also found a fault in the simulator. With `ReplicaTrustsItsDisk` planted, a forked log made openraft panic. Tokio's
`UnhandledPanic::ShutdownRuntime` then dropped the other tasks while its scheduler was borrowed, and the whole test program aborted. A
panic hook now notes a task's panic, and the seed fails alone.

## The hole that the two rounds left: peers that forget together

The rounds above were believed to be enough. They were not. After 23,100 clean seeds, a sweep of 50,000 more on 8d3944b failed in four:
70001810, 70104573, 71301157 and 71703354. Each had splits of the same twins, close together, which restarted one peer each.

1. X is replaced by its twin, which goes on to lead. The old X still runs, cut off.
2. Peer P restarts and meets the old X. Q names the twin, so P waits. That is the rule at work.
3. Q restarts while P waits. Now nobody remembers the twin. P, Q and the old X all name the same starts, and P and Q agree.
4. The old X agreed long ago, so it has no floor and takes over no anchors. It led again, with a log that lacked published anchors.

So acknowledged anchors left the ledger. In these seeds the hosts noticed and refused the tenants, which is how the checker saw it. A fleet
whose hosts had not seen those anchors would have lost writes silently.

The wrong guess was that two restarts and a twin could be searched apart. The model had one search for each,
and the hole needs both. The scripted test with five replicas restarted two peers of four, so two were always left to remember.

| Option | Verdict |
|---|---|
| Keep replaced ids on disk | A disk may be old, and this is the one fact that an old disk must not be trusted for. Not built |
| A restarted peer makes every running member take the rounds again | Safe, but each restart of one replica would stop the group. Not built |
| A start that has agreed ends once all its peers are new and none is known to have agreed | Built. It acts only when the group has no majority |

A peer is known to have agreed when it asks for the anchors to take over, which it does before it counts for anything. The test and the answer to
a probe are made under one lock, so the last newcomer never gets an answer from the forgotten start. The four seeds pass, and the rule fires in each. 68,000 fresh seeds pass too, where the old rate predicts four or five failures.
A review by a model that did not write it found no unsafe interleaving and no livelock, and one price: a replica whose disk hangs used to answer
its two restarted peers from memory, and now they wait for it.
`peers_that_restart_together_do_not_take_a_replaced_process_back` scripts the case.

## The same hole in a group of five

"All its peers are new" was again too weak, and it lost published anchors at `fd6e830`. Two replicas are replaced together while they still run, and the
other three restart. Each old process has one peer that is not new: the other old process, which knows no more than it does. The wrong guess was that a peer
which has not restarted remembers. Only a peer that was not replaced at the same time does.

| Rule for ending a start | Verdict |
|---|---|
| Every peer is new | The fault. Kept as `AnyOldPeerRemembers` |
| More than half of the group is new | Right for three and five. It would never fire in a group of two, where the old rule did, and in a group of four it has the same hole |
| Half of the group or more is new | Built. The same for three and five. The rest are no majority then, so it stops nothing that worked |

When a replacement agrees, every member names it. For the old process to be taken back, every member must name that one instead. So each member has either
restarted since, and is new to the old process, or has a twin that was left behind with it. The second kind is a minority, or the group has lost a majority of its disks.

A peer used to count as having agreed once it asked for anchors, which tied this rule to the witnesses' protocol by a comment. Every message now says so itself.

### A model of starts alone

The model of replicas has 1.4 million states with one twin and one restart, so it could not grow to five. `checks/model/src/starts.rs` leaves Raft out. It runs
the real `Recovery`, and checks only that a start which has missed its twin's work is never in a majority again. Tracking one entry would have missed this loss:
all three disks are intact, and the harm comes from the old leader meeting its twin's vote. Whether the rest follows from that property is still the older model's
business, for three replicas only.

| Group | Search | Rule | Result |
|---|---|---|---|
| 3 | One twin, two restarts, probe by probe | `StartIsNeverForgotten` | Broken in 13 steps |
| 3 | The same | As built | Sound in 98,250 states, and in 7,484,592 with three restarts |
| 5 | Two twins in place, three restarts, round by round | `AnyOldPeerRemembers` | Broken in 7 steps, after 77,021 states |
| 5 | The same | As built | Sound in 597,494 states |
| 5 | Two twins that start at any time, one restart, round by round | As built | Sound in 95,824 states. Two restarts did not finish in 40 s, and three ran out of 15 GB |
| 5 | Twins in place, random walks probe by probe | `AnyOldPeerRemembers` | Broken within 4,225 states with three restarts, and 10,339 with five |
| 5 | The same with six restarts, 20,000 walks | As built | Nothing in 2.0 million steps |

So the model asked for no further change. Walks that begin before the replacement never found even the old fault in 3 million steps, presumably because they spend
their restarts before the twins have agreed; they prove little.

A longer run of those walks, with six restarts, did end in a counterexample, after 2.1 million steps. All five restart, and two then get twins. One twin's second round has an answer from one peer while both old processes
still work with another, so the model marks it as having missed that work. But its round ends only with that other peer's answer, given once it names both twins, and that report has the work. Any majority
with both old processes has such a third member. So the model's mark was too eager, and the product is right. The mark now names the majorities that did the work, and each is cleared
when one of its members, which has not missed that work itself, answers the round. All four planted bugs are still found, and the 400,000 walks pass.

### The storm

`witness_storm.rs` has rival owners write through random cuts and restarts while a minority runs twice. At `fd6e830` it failed the old rule in 3 seeds of 181. With the new
rule seeds 0 to 180 pass. But a seed is no guard: a few unrelated commits later, the old rule passed the seed that had caught it, and failed only 1 of the 90 with five replicas.
So a second storm has the old processes away and back by turns, for at least 4 s each. It fails the old rule in 8 seeds of 24. The scripted test and the model catch it every time.
