# Reaching 300 hosts on real machines

All of this ran on virtual machines whose network is a tunnel in user space, with a real 30 ms to the ledger. Times are
in ms. docs/performance-fleet.md has the current figures.

## Steps

| Step | Layout | Rate | p50 | p99 | What it showed |
|---|---|---|---|---|---|
| 1 | 4 hosts, one on each 8-core machine | 4,800/s | 34.6 | 43 | BBR and huge pages: see links-and-memory.md. A host used 0.9 cores, and the tunnel and the disk's driver as much again |
| 2 | 60 hosts, five on a machine, one group | 72,000/s | 48 to 53 | 93 to 99 | The hosts' machines were 82% busy or waiting, with 17,000 syncs a second on each disk. The leader used 1.3 cores |
| 3 | The same, one host on each 2-core machine | 72,000/s | 80 to 104 | 443 to 700 | A wrong guess: a disk and a tunnel of its own for each host would help. Small machines lost 10% to their neighbours, and had no room for a burst |
| 4 | 300 hosts, four on a machine, six groups, mirrors with a journal | 360,000/s | 85 to 99 | 156 to 184 | It holds the rate. Of a commit's 74 ms, 1.5 were queue and sync, 7 the mirror, and 65 the ledger |
| 5 | The same, with the pace tied to the leader's rounds (`1fdfd0d`) | 360,000/s | 71 | 121 | Kept |
| 6 | The same at a quarter of the rate | 90,000/s | 42 | 59 | |
| 7 | 48 hosts, one group on 8-core machines | 57,600/s | 36.7 | 44.2 | A slice the size of one group's share: what the fleet could reach if groups did not disturb each other |
| 8 | The same, with five times the pace, four rounds under way and a lazy second mirror | 57,600/s | 35.4 | 39.8 | Kept. Eight times the pace was no better, and one worker thread gave 45.3 |
| 9 | 76 hosts, three groups on the same three 4-core machines | 91,200/s | | 44.4 to 45.6 | A round took 2.5 ms: each machine's tunnel carried a leader and two followers |
| 10 | 76 hosts, one group on three 4-core machines (`854cf1f`) | 91,200/s | 37.7 | 45.2 | A quarter of the fleet, with a quarter of the ledger's 48 cores |
| 11 | 300 hosts, tenants seated by group, four groups that share no replica (`bfd403e`) | 360,000/s | 38.2 | 48.0 | Close to its quarter, so the groups are independent |

Step 4 gives the range over the generators' shards, and 5 and 6 the merged histogram.

## The bottleneck is packets

In step 4 no replica was short of processor or disk: a sync took 0.5 ms. But TCP's own estimate of the round trip between
replicas was 10 to 13 ms. Each leader took 55,000 messages a second and answered as many, and Raft's messages queued in the same
tunnel. The design expects one message to carry many anchors. With six groups a link carries 200 anchors a second, so a
pace of 1.5 ms batched almost nothing.

| Option | Outcome |
|---|---|
| A longer fixed pace | Not built: it would add its delay on a good network too |
| Fewer groups, so that links are busier | Not built: one leader would take all 300 links' messages, and one tunnel was the limit |
| **A pace that grows with the time that a round takes, times the busy links** | 19,000 messages a second at each leader, with 2.9 anchors in each. A few links, or fast rounds, get next to nothing extra |

It also changed how the ledger fails. Before, killing a leader at peak put two groups on one machine, whose queue grew for as
long as that lasted: the p99 reached 2.7 s. After, the worst write near the kill waited 627 ms.

## Fewer packets by design

A write was about ten packets in all, and tuning the pace only traded one wait for another. Steps 7 to 11 removed packets instead.

| Change | Why |
|---|---|
| **Tenants are seated by group** (`admin/src/seating.rs`) | A host's 133 tenants had been spread over every group, so it kept six links busy and each leader heard from all 300 hosts. Now a host has one busy link and a leader 75. No rule of safety depends on the seating |
| **Groups share no replica**, given enough replicas | Step 9. It also keeps a leader's death from doubling another machine's load, which is what made "other groups notice nothing" false |
| **The second mirror is sent commits lazily** | First rejected as tuning to this network, which was wrong: it saves syncs on any disk too. See `mirror-shipping.md` |
| The generators run on the hosts' machines | A change to the method and not the product. The client's hop is no longer in the figure, so steps 5 and 11 do not compare exactly |

The target of 40 ms is still missed, by 8. A commit crosses the tunnel six times, at 0.4 to 0.8 ms each when idle, and the link's pace
was 2.8 ms. A shorter pace queues in the leader's tunnel instead (step 7). More groups would shorten both, but 48 cores allow no more
machines of 4 cores, and smaller ones had no room for a burst (step 3). Whether a real network meets the target is not known.

Step 11 ran for five minutes, with a p99.9 of 76.5 and 112 million answers checked. A leader was killed near the end: no write failed, and the longest wait was 311.
An empty replica in its place voted after 0.46 s, but had not refilled 2.2 GB of history 24 s later.

## The log and the committer at fleet size

These machines were slower and noisier than those of step 11: `7cfd10a`, whose p99 had been 48 ms, had 166 on them. Compare only within a table.
Each figure is one run.

A quarter of the fleet, 76 hosts at 91,000 writes/s, tried the ways of sending to mirrors (`9df9e00`). The hosts' machines were 82% busy, and their
tunnel's one thread 78%.

| Way | p99, one group | p99, three groups |
|---|---|---|
| `7cfd10a` | 75.7 | 68.3, 69.9 |
| Both mirrors at once | 94.0 | 60.3 |
| One mirror, and the other after a delay or lazily | 76.9, 75.3 | 81.9, 63.7, 59.6, 59.8 |
| The same, with 1.5 ms between messages to the ledger | 56.4 | |
| A turn only when the last is durable | 222.8 | |
| Both, with commits gathered for a window | | 76.4 |
| One pair of mirrors for all of a host's tenants | | 55.7 to 76.6 |

Hedging gained nothing that the noise did not cover, and it was the most code, so it went. One pair of mirrors is the only way that cut packets, from
15.4 TCP segments a write to 11.2. But the balancer fought it, moving about 120 tenants a second, and it ties a host's tenants to two others. It was
not kept, and is the most promising thing to try again.

The whole fleet, with 12 groups, took 355,000 writes/s for 10 s with each program in turn. No answer of 28 million was wrong.

| Program | p50 | p99 | p99.9 | Segments a write |
|---|---|---|---|---|
| `7cfd10a` | 49.6 | 166.0 | 343.8 | 16.0 |
| `3dcae41` | 44.1 | 83.8 | 121.8 | |
| **With the link's pace averaged over a second** | 43.9 | 76.5 | 108.2 | 17.4 |
| With a window of 4 ms for mirrors | | 85.5 | | 15.2 |
| With a fixed 2 ms between messages to the ledger | | 91.7 | | |
| With no window; 166 writes failed, in needless takeovers | | 80.5 | | 19.3 |

The wrong guess was that one committer would save packets. At 1,200 writes/s a host, with mirrors spread over the fleet, a message still carries
about one commit. Longer repeats were run, but their results were lost with the machines.

## The restart

The fear was a storm at the ledger. It never came: 8,000 tenants were back one second after every enclave was killed.
At 40,000 the slow ones were those of cloned hosts, at 4.3 to 4.7 s against 1.8 s for the longest single write elsewhere.
Their clients know only the original's port, are told `FENCED`, and must find the winner through another host.

A host that stays up cannot keep its p99 when its mirrors restart, as it may not acknowledge without one. The target has
meaning only for a host with a mirror that stays up too.

A repeat at `5deb55c` drew machines that lost up to 39% of their time to their neighbours, and at peak the fleet was
already seconds behind before anything was killed. Outages reached 17.8 s. At a quarter of the load they were as before.
That pointed at the machines. At `2da2ebe`, on machines that lost at most 1.5%, the longest outage at peak was 3.0 s.

A boot had also sent each fence in a message of its own, whenever regions opened more slowly than the link's pace. Fences now
gather for 25 ms: 300 hosts sent 1,961 messages in the 2 s of a restart, against 279 and 297 in the 2 s before and after.

That run logged one refusal. The tenant's owner and its first mirror had both been cloned on copies 3 s old, and the second mirror,
which is sent commits lazily, evidently lacked the last one. A host has one address in the ledger, so the owner's clone can reach only one
of a mirror's twins. That is two rewound disks at once, no client was told, and the tenant was served 1.9 s after the kill. Asking every
run of a host that the ledger has heard would avoid it; that was not built.

## The full host

On a machine at a load average of 55 the first boot of 45 GB took 1.08 s, and the p99 was 49 to 63 ms. Idle, they were 0.54 s and 36 ms.

## The hour

| Commit | Three copies on one disk | p50 | p99 | p99.9 | Failed |
|---|---|---|---|---|---|
| `7af6cd1` | 8 cores | 33.1 | 48.5 | 82 | 3,758 of 13 million: stalls of a second made the generator drop connections |
| `0044f7b` | 16 cores of another machine | 31.9 | 34.2 | 48.8 | 0 |

Between them lie the reaper and the paced chores of `background-io.md`. The machines differ, so not all of the gain is theirs.

## The whole fleet before witnesses and cells

These stood in the manual of 0.2.0, whose program is "today's" below.

300 hosts and 40,000 tenants, set up with `keelbox init`, on AMD EPYC (family 26) virtual machines:

| Machines | Run |
|---|---|
| 75 of 8 cores | four enclaves each, with `--threads 2`, sharing one disk; and `keelbox bench` for their tenants, with one connection each |
| 12 of 4 cores | the ledger's replicas, a real 30 ms from the others |

Their network is a tunnel in user space, which adds 1 to 2 ms to each round trip when idle. Each figure is from one run.

#### At peak

The ledger had 12 groups. Each program ran for 10 s on the same machines, one after the other. One generator of the 75 gave no result.

| Program | Writes/s | p50 | p99 | p99.9 | Cores for each host | TCP segments for each write |
|---|---|---|---|---|---|---|
| Today's | 355,000 | 43.9 ms | 76.5 ms | 108 ms | 0.62 | 17.4 |
| The first release | 355,000 | 49.6 ms | 166 ms | 344 ms | 0.70 | 16.0 |

The target, a p99 of 40 ms, is **missed**. A mean commit spends 0.2 ms in the queue, 4.6 becoming durable on two hosts, and 39.3 on the ledger.
The limit is packets: every hop crosses the tunnel, which has one thread on each machine. The machines matter as much as the program.
On quieter ones the first release had a p99 of 48 ms, and today's program has not run on those. No real network has been tried.

#### Restarts

These were measured on the first release's write path, with four groups, and have not been repeated at this size. An outage is the longest that any tenant went without a write.

| Case | Result | Target |
|---|---|---|
| Every enclave is killed and restarted, with no load | All 40,000 tenants are served after 0.8 s. The ledger gets 6 more messages from each host than when idle | a handful |
| At peak, with 30 hosts started twice: 15 on a copy of their disk that is 3 s old, and 15 on the same disk | The longest outage is 3.0 s. Counting the clones, exactly 40,000 tenants are served afterwards | 5 s |
| Two hosts that stay up through that, as do their six mirrors | p99 47.0 ms over 26 s, and 60 ms in the second of the restart; no write fails | 50 ms |
| Every enclave and every replica, at peak | The longest outage is 1.9 s | 10 s |

In the run with clones, four hosts had no load, as their generator started late. One tenant's owner and first mirror were both cloned
on old copies. The owner's clone asked the mirror's, and reported the tenant as refused. No client was told so, and the tenant took
writes again after 1.9 s.

`keelbox tenant create-many 40000` took 6 s on this fleet. On one 32-core machine that was busy with other work,
`keelbox dev --hosts 300 --tenants 40000` was ready in 16 to 28 s.

