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

What is left is spread over every hop, the clients' included, and each is the tunnel. A write is about ten packets in all.
Sending to the second mirror lazily would save perhaps a fifth of them, at the price of a tail that follows one mirror's.
It was not built, since it would tune the product to this network.

## The restart

The fear was a storm at the ledger. It never came: 8,000 tenants were back one second after every enclave was killed.
At 40,000 the slow ones were those of cloned hosts, at 4.3 to 4.7 s against 1.8 s for the longest single write elsewhere.
Their clients know only the original's port, are told `FENCED`, and must find the winner through another host.

A host that stays up cannot keep its p99 when its mirrors restart, as it may not acknowledge without one. The target has
meaning only for a host with a mirror that stays up too.

The repeat on the last code drew machines that lost up to 39% of their time to their neighbours, and at peak the fleet was
already seconds behind before anything was killed. Outages reached 17.8 s. At a quarter of the load they were as before.
That points at the machines, but the old code was not run on them, so a slowdown in the code is not ruled out.

## The full host

On a machine at a load average of 55 the first boot of 45 GB took 1.08 s, and the p99 was 49 to 63 ms. Idle, they were 0.54 s and 36 ms.
