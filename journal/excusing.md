# Excusing a dead member of a ledger group

## The problem

A start hears all its peers, because its own disk may be old and any one peer may be the last that has some write. Tried as an operator would, that made one dead machine far worse than it looked.
Losing a zone cost under a second. But after that, one routine restart of a replica stopped every tenant of its groups, in groups of five as in groups of three. So did a power cut after which one ledger machine stayed dead.
The only way out was an empty replacement.

## The options

| Option | Verdict |
|---|---|
| Let a start hear only a majority | No rule of that kind can keep the promise. [The earlier attempt](ledger-groups-of-five.md) has the two runs that nobody can tell apart |
| Remove the member by a change of Raft's membership | Not built. The membership would be on the disks that a start distrusts, and every host's count of witnesses would have to change with it |
| Commit "excused" as an entry of the log | Not built. A start needs to know whom to hear before it can trust any log. And a commit says nothing of votes or of witnessed anchors |
| The rest first make sure that each of them has everything, and keep a number that only rises (R37) | Built |

That earlier argument is about a group in which all have restarted. It does not bind members that are still running, since each of those knows that it has forgotten nothing. So they can do, ahead of time,
the hearing that a later start would need. After a power cut the argument holds again, which is why `give-up` needs the operator.

## Decisions in building it

**The exchange moves no log.** It waits until this replica's synced vote and last entry have reached the peer's, in Raft's own order, and Raft brings both. A log that is ordered no earlier has every committed entry of the other. Only anchors
are copied, by the code that a start uses, cargo and all. They are read before the log, since a witness drops an anchor once it has applied it.

**Anchors that a running witness takes over go into its trail.** A start's do not. Here the owner's own message may be a moment behind, would find the row already there, and would be vouched for with no record. This was found by reading.

**An excuse needs a majority's history behind it.** The first wording was "none from a rival history", which suggests comparing the teller's log with one's own. That is too weak in a group of five. An empty or old disk contradicts no log. It would take a rival's excuse,
and pass it on to replicas that find nothing wrong with an empty log. Two bad disks of five could then have the last holder of a write excused. So a replica asks all its peers, and believes a teller only if a majority's logs agree with its log.
A member's own return needs no such proof, since hearing one more is never unsafe. That also lets in a replacement at an address that nobody knows yet.

One case is left. A replica whose honest log ends before the fork also contradicts nobody. It would need to have taken part in the first start after the ledger went back, and then to have received no entry since.

**Rivals never come to have the same numbers.** So no round between them counts, and the usual judgement never ran: a rival disk waited for ever. The same survey now outvotes it. The model missed this, because its processes
survey whenever numbers differ, and the replica at first did so only for higher ones. A test on real replicas found it.

**A refusal from a member that is not present ends no start.** An excused member that wakes up names the starts of long ago, and tells its peers that they have been replaced. In a group of three, obeying that would have stopped the group at every return.

**A member is named as soon as its own number agrees.** The first search asked for all numbers to be equal before two starts met. Then a moved replica with one higher number could never be reached for a survey. The second round still compares them all.

**Whoever cannot take part is marked too.** In a group of five, a member that restarts before the dead one is excused waits for it, and so would block the excusing. The other three mark both, and the second returns at once.

**Silence is counted in ticks that the replica ran,** so a paused machine blames nobody. A process that cannot read its disk counts as silent, since it answers no round either.

**`give-up` repeats its order.** Marking the dead member makes a running survivor of three start again, and the order dies with that start. The command goes on until the group serves.

## The model

`checks/model/src/excuses` runs the real `Recovery` in groups of three and five. Around it are an abstract Raft with terms and answers that are never forgotten, rows with words, closes, collections and fences. Its disks can be empty, old or of a rival history, and two members can run twice.

It is too large to search far. One mark and one restart on an old disk, with no write, is 725,860 states. So it tells random stories of 50 turns. Each ends by requiring that the group comes back, excuses a dead minority, and restarts without it.

| Stories | Steps | Result |
|---|---|---|
| 10,000 in a group of three | 10.0 million | No counterexample |
| 10,000 in a group of five | 12.5 million | None |
| With any number of members empty or given up: 10,000 of three, and 3,000 of five | 14.2 and 4.8 million | None. These do not ask that the group comes back |

Clean stories prove little unless they find flaws. At first they missed four of eleven. Three changes mended that, but for the last row below:

- Two early warnings: that no minority of bad disks could lose what is acknowledged, and that no working member has forgotten an answer that was counted.
- A turn that marks a member just after it alone has answered, and one that cuts the power and gives a member up.
- Splits that last: the network keeps to the twins' side or to the old processes' for many turns, and absent members mostly stay away. Without that, the stories missed even the old fault of twins in a group of five, in 3.9 million steps.

| Flaw | Group | Found after |
|---|---|---|
| A marked member is still talked to | 3 | 16 steps |
| The exchange takes no anchors, no log, or no cargo | 3 | 11,863; 1,502; 1,983 |
| A replica below its floor takes part | 3 | 167,727 |
| A majority exchanges, and not all the rest | 5 | 283,281 |
| A restart forgets the numbers | 3 | 251,355 |
| A rival's excuse is believed | 3; 5 | 17,995; 24,927 |
| A member that is given up is not counted as lost | 3 | 36,673 |
| An excused member counts as remembering a twin | 3; 5 | 71,547; 3.3 million |
| A start goes on while any one peer is old (the earlier fault) | 5 | 1.3 million |
| The exchange waits for no vote | 3 | Never in the stories. A search finds it in 17 steps, after 3.7 million states |

The model leaves out snapshots, time, `force`, late probes, and the choice of whom to mark. Its rows are three numbers, and the model of riding checks that such rows are whole.

## What the other checks found

| Check | Result |
|---|---|
| Simulator, 400 seeds from 900,000,000 | No failure. They had 2,439 absences, of which at least 283 ended in an excuse, 679 orders, of which at least 60 did, and 571 twins |
| Hostile host, 100 s of `excuse-replica` and `give-up-replica` | No violation in 201,770 acknowledged writes |
| A group of three with one dead, on the simulated clock | It serves 0.37 to 0.40 s after a survivor's process is back |
| `three-one-dead`, a debug build at 200 writes a second a host, on a busy machine | An outage of 0.49 s from the kill on. That is only a hint |
| `five-one-dead`, the same | No failed request |

One simulated seed failed at first, by a fault of the simulator's. A replica that was still stopping when the storm ended was never started again.

## The price

- An excused member must hear all the rest when it returns. If one of them dies first, the group needs `give-up`, where it would have gone on by itself. The 20 s are a guess at what keeps that rare, and were not tuned.
- In a group of three with one excused, a survivor's restart makes the other start again, since no peer would remember that one's twin. So the outage includes a second reading of a disk, which grows with the number of tenants. That was not timed at scale.
- A planned stop waits to hear from each peer, which takes up to 0.1 s when all are well.
