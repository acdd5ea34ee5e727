# Witnesses

## The problem

On a quarter of the fleet at the peak, a write's p99 was 62 to 70 ms against a bare echo's 37 to 42. A mean commit spent 4.8 ms
becoming durable and 39 on the ledger, of which 4.5 were the leader's round with a follower. And whatever stopped the leader stopped
every write, for 140 to 520 ms. A skeleton of bare messages and syncs, in which a host sends its anchors to all replicas and counts two
answers, gave a p99 of 43 to 44 ms on the machines used below, and 53 with Raft.

## The design, and where it left the first draft

[The manual](../docs/internals/witnesses.md) has the result, and [the model](witness-model.md) the argument for each of the first three points.

- **A witness takes a close from the leader's request.** Waiting to apply it would cost up to 10 ms, since the commit index lingers on the
  stream. The mark needs no disk, because a start applies all that is committed before it answers.
- **It returns only anchors that follow its head with no gap.** One that came early may never fit, and would then block every fence.
- **The state enforces the order, not the entry.** A fence is taken only under a close whose anchors are in. So a dropped entry is harmless, and
  one cycle can span many entries when 40,000 tenants boot.
- **Anchors share the Raft log's files and syncs.** A file of their own would have needed its own rotation, repair and overlap. The log
  instead writes all kept anchors afresh now and then, so that no old file stays for one of them.
- **The Raft path is unchanged,** and witnesses only give an earlier answer. Resending, verdicts and history needed nothing new.
- **Time stays with the leader.** An anchor with a deadline never goes to witnesses. Such a reply pays the leader's round, which was 4 to 8 ms on
  average in the runs below, where a witnessed one pays one sync of about 1 ms. Its wait was not measured apart.

## The first build lost

All runs are on 8-core virtual machines, four hosts to each, with three replicas on machines of their own a real 30 ms away. The load is
1,200 writes/s a host for 8 or 10 s. Each row is one run. The machines' network is a tunnel in user space, with one thread on each.

On the first machines, with 60 hosts. Two of the three replicas' machines were slow:

| Build | p50 | p99 | Notes |
|---|---|---|---|
| `c053320` | 45.4 | 69.3 | Its leader happened to be on the quick machine |
| `ee3c78b`: witnesses, six mirrors | 70.9 | 1,630 | 73,000 requests failed |
| `557c274`: witnesses and cells | 50.5, 48.8 | 100, 114 | |
| The same, asking two replicas | 60.1 | 121 | |
| The same, 6 ms between messages | 44.8 | 76.5 | |
| The same, with nothing sent to the leader | 46.5 | 72.4 | Not a valid design; spoilt too by the anchors that piled up |
| `5bdd598`, 4 ms between messages | 170, 802 | 1,462, 3,084 | Over a quarter of the requests failed. The second had 2 MiB receive buffers |
| `806133d`: no second copies | 111 | 1,834 | 95,000 failed |
| The same, 6 ms between messages | 41.2 | 58.0 | |
| The same, 8 ms and 2 MiB receive buffers | 81.5 | 1,114 | A follower began far behind |
| `db44051`: a pace for each link, and by the crowd | 58.5 | 131 | The same follower, in these four. None failed |
| The same, 0.13 ms for each host | 47.7 | 83.7 | |
| The same as `db44051`, the ledger in memory | 77.0 | 198 | |
| `eff3afa`: short anchors | 86.7 | 387 | Both followers began behind |

Timing each answer at the host showed where the wait was. A replica held a message for 2 ms, but the path to the two followers took 40 to 240 ms at
the median. Their tunnels were 70 to 80% busy on average, and so saturated in every burst. The skeleton had hidden this: it has no Raft behind its
witnesses, and the product sent each follower every anchor twice, and the leader too.

It also fed on itself. A follower that fell behind kept more anchors. The sweep fetched all of those every second, on the link that carries heartbeats,
and proposed them again. And the pace did not react, because it took the least of eight delays, among them the healthy leader's.

Three guesses were wrong:

| Guess | Why | Test |
|---|---|---|
| TCP's receive window | The followers' kernels pruned their queues, and a sender had bytes that it could not send | 4 MiB buffers gave 41.7 and 53.1 ms against 40.9 and 52.2 |
| The disk | A replica writes each anchor three times | With the ledger in memory it was no better |
| A pace from the queue alone would do | It had under Raft | It settles where the queue stands, which leaves no room for a burst |

## What won

| Change | Commit | Effect |
|---|---|---|
| The sweep takes only anchors that stay, and a host's listing only its own tenants', on a link of their own | `5bdd598` | No more feeding on itself |
| Batches and entries name the anchors that the other end has | `806133d`, `1039504` | A follower's incoming bytes fell from 31 MB/s to 17 |
| A replica asks for 0.1 ms between messages for each busy host, and each link has its own pace too | `db44051` | No run has failed a request since |
| An anchor travels as what it adds to the one before | `eff3afa` | About half the bytes again, by its layout |

On three other machines for the ledger, with 66 hosts, in turn:

| Build | p50 | p99 | p99.9 | Packets a write | The echo's p99 |
|---|---|---|---|---|---|
| `1039504`, 15 s | 39.6, 41.8, 41.1 | 49.5, 59.5, 52.3 | 58.5, 72.7, 59.8 | 2.2 | 32 to 33 |
| `c053320`, 15 s | 44.8, 44.4, 43.9 | 70.1, 61.8, 70.1 | 84.2, 74.2, 97.1 | 4.1 to 4.2 | 37 to 42 |
| `eff3afa`, 8 s | 41.4, 40.9 | 55.9, 52.2 | 69.2, 60.4 | 2.1 | 33 |
| `c053320`, 8 s | 44.4 | 64.2 | 82.8 | 4.2 | 39 |
| `eff3afa` with 0.05 ms for each host | 46.1 | 77.2 | 95.9 | 2.2 | 40 |
| `ba8cb38`: asking two replicas, 8 s | 41.7 | 57.2 | 68.0 | | |

Asking only two replicas was within the range of asking three, in its one run here, and 10 ms worse at the median on the slow machines. It also leaves a write
with only the leader's verdict when one of the two fails. So all three are asked.

Back on the first machines with fresh data, the same build lost to Raft again. A link's own gap only took effect once it passed the one asked for, so it now comes on top:

| Build | p50 | p99 |
|---|---|---|
| `1039504` | 42.3, 41.5 | 68.1, 71.3 |
| `c053320`, between those two | 42.1 | 56.1 |
| The gaps added, with 0.1, 0.13 and 0.16 ms for each host | 43.1, 41.8, 43.6 | 57.5, 51.0, 57.2 |
| `8d3944b`, which has 0.13, ten minutes later | 45.4, 43.1, 44.1, 45.8 | 66.3, 59.5, 76.7, 65.4 |
| `c053320`, between the first three of those | 43.8, 45.3 | 71.2, 71.7 |

The choice of 0.13 ms rests on one run of each, and the runs after it show how much the machines drift. The last two of its four were meant to have a slow disk and
lost packets, but the faults came after the load, so they count as plain runs. The gap is a budget of 7,700 messages a second for each replica. It was chosen on these
machines, and a real network could take more. A replica that measured what a message costs it would be better.

So witnesses win on the quicker machines, and are about even on the slow ones, with under half the packets. On one machine, where all nodes share a disk, they
[lose 2 ms of p99](write-speed.md). They were kept for the fleet's sake, and because a leader that hangs no longer shows: a run with a 4 s pause had a longest write of 123 ms, as
without. A leader that was killed on the other machines gave 269 ms, over three seconds in which the p99 was 86 to 192. That was not diagnosed; one of the two replicas
left had had a standing queue in earlier runs.

Between hosts, half the measured gap gave 2.4 packets a write against 1.8 and saved 0.3 ms of becoming durable. A fixed 2 ms saved nothing.

## What is left

The target was half of each excess over 30 ms, which is a p50 of 37.4 and a p99 of 50. It is missed. On the quicker machines, of the median's 11 ms, 3.6 go to becoming durable,
about 3.3 to the pace, and 1 to 2 to the witness's sync. The skeleton pays the same pace, and has 35 to 36 ms. A host's machine spends 950 µs on a write where the skeleton
spends 420 to 500, so by inference it is short of processor in a burst. That, and fewer hosts for each replica, are the next things to try.

Twelve machines for the ledger against three were not compared, and the whole fleet was not run, for lack of machines. A replica that is cut off or has a slow disk, and lost
packets, were not timed. A restart of 1,000 hosts took 34 s: each starting host dials every group, which is the first thing to change there.
