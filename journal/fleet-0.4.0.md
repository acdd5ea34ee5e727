# Release 0.4.0 on a fleet

The target is a p99 of 40 ms on 300 hosts, or within 3 ms of a bare skeleton where that misses too. **Both are missed.**

## The machines

8-core virtual machines, each with four hosts on two threads and their load, or with one replica. The ledger is a real 30 ms away, through a tunnel in user space that has one thread on each machine.
They shared their processors with others, who on the whole fleet took 0.3 cores of the mean machine and up to 2 of the worst. A bare echo beside the runs had a p99 of 40 to 52, where it had 31 to 38 when `fd6e830` gave its 63.
So no figure here can be set beside that one.

To lessen this, more machines were started than needed, and those that lost least time in a probe of 10 s were kept: 87 of 120, and 21 of 34. It helped little, since the noise moved.

Each run starts on a fresh copy of tenants that `fd6e830` created, so each of 0.4.0's is also an upgrade. "The mix" is `--reads 0.5 --expiring 0.5`. Every answer was checked, and none was wrong.

## The whole fleet

300 hosts, 40,000 tenants, 360,000 writes a second, 12 machines for the ledger. The build is `b0514a4`. The rows are in the order in which they ran, and no request failed.

| Build | Groups | Load | s | p50 | p99 | p99.9 | The median machine's p99 | The echo's p99 |
|---|---|---|---|---|---|---|---|---|
| Skeleton, a tick of 3 ms | 4 | Plain | 8 | 40.5 | 64.7 | 89 | | |
| Skeleton, 5 ms | 4 | Plain | 8 | 37.8 | 52.3 | 68 | | |
| 0.4.0 | 4 | The mix | 12 | 47.0 | 98.4 | 154 | 63.4 | 48.0 |
| 0.4.0 | 12 | The mix | 12 | 47.1 | 82.1 | 110 | 65.3 | 51.9 |
| **0.4.0** | 12 | The mix | 300 | **48.5** | **93.1** | 144 | 78.8 | 51.0 |
| `fd6e830` | 4 | The mix | 15 | 73.0 | 370 | 472 | 367 | 45.1 |
| 0.4.0 | 4 | The mix | 15 | 47.0 | 82.8 | 113 | 64.4 | 45.0 |
| `fd6e830` | 4 | Plain | 15 | 49.7 | 107 | 151 | 103 | 41.4 |
| 0.4.0 | 4 | Plain | 15 | 43.6 | 65.7 | 82 | 54.8 | 44.0 |
| `fd6e830` | 4 | The mix | 15 | 61.2 | 166 | 206 | 163 | 39.9 |
| 0.4.0 | 4 | The mix | 15 | 45.3 | 87.7 | 126 | 58.9 | 48.6 |
| Skeleton, 5 ms | 4 | Plain | 8 | 38.5 | 58.4 | 74 | | |
| Skeleton, 7 ms | 4 | Plain | 8 | 38.2 | 54.9 | 69 | | |

## Where the mean wait goes

For plain writes on 300 hosts, in ms. The skeleton's figures are from its tick of 5 ms, and its last row is what is left of its median.

| Piece | Skeleton | 0.4.0 | Why they differ |
|---|---|---|---|
| Waiting for the tick | 2.5 | 2.9 | The witnesses ask for about 5 to 6 ms |
| Until two holders have it | 3.2 | 4.7 | Sealing, TLS and authenticating, on machines that are twice as busy |
| At the witnesses, over 30 | 2.8 | 5.3 | The loop holds a question for about 2 ms, and its machine's tunnel queues |
| To and from the client | | About 1.5 | The skeleton has no client. The generator's own lag has a p99 of 3 ms, and 6 with the mix |

At `fd6e830` every machine had the same tail, which came from the ledger. Now the tail comes from a few machines: the median machine's p99 is 55, and the three worst have 78 to 103.
In an earlier sitting, the machines that lost most time to their neighbours were the slowest to make a commit durable: 10 ms against 4. The mix doubles a host's requests, and so its exposure. That the mix's
remaining cost is the reads' is inferred from one pair of runs in [the tick's page](tick.md).

Two other designs were tried: [riding](riding.md), and three loops on each replica's machine. Neither gained at the p99.

## What to try next

- Time this on quiet machines. A replica that lost no time held a question for 0.6 ms, and one that lost 1.3 cores held it for 14.
- Handle an anchor as bytes, from the socket to the history. The gap follows [the loop's cost](witness-loop.md#where-the-12-cores-go), and the period follows the gap.
- Take the log's hand-offs out of a tick. Each sync wakes two threads, three times a period.

## A quarter of the fleet

72 hosts and one group, in turn, 15 s each. The build is `494043c`. These machines lost about one core each to their neighbours, and a bare echo had a p99 of 38 to 52.
The skeleton had 37.1 to 38.2 / 55 to 59, before and after. Figures are p50 / p99.

| Load | `fd6e830` | 0.4.0 |
|---|---|---|
| Plain | 49.5 / 80.4; 81.2 / 189; 68.7 / 1,863, with 60,002 failures | 42.1 / 60.6; 45.6 / 94.7; 46.2 / 73.4 |
| The mix | 51.0 / 92.4; 90.0 / 193; 80.5 / 293 | 45.9 / 87.2; 49.2 / 87.4; 45.0 / 80.4 |
| A host's µs for a write, plain; with the mix | 628 to 655; 683 to 702 | 553 to 587; 613 to 662 |
| A replica's cores | 1.6 to 2.4 | 1.0 to 1.3 |

Then one run each of 0.4.0 with the mix. Those marked * are from another sitting, of 10 s and a slightly earlier build, whose runs with no fault had 41.6 / 72.1 and 42.7 / 63.5. One of its three replicas
was starved by its neighbours, so losing another left every write waiting for that one.

| Case | p50 / p99 / p99.9 | Longest write | Failed requests |
|---|---|---|---|
| A tenth of the writes are S3 objects | 48.9 / 103 / 140 | 243 | 0 |
| Twice the peak | 59.6 / 158 / 220 | 359 | 0 |
| Replicas held to four cores | 45.3 / 106 / 176 | 348 | 0 |
| The first replica is killed | 48.3 / 88.9 / 117 | 210 | 0 |
| It hangs | 51.1 / 84.4 / 103 | 151 | 0 |
| It is cut off* | 54.5 / 92.2 / 112 | 136 | 0 |
| Its disk has 20 IOPS* | 55.2 / 91.9 / 107 | 130 | 0 |
| 1% of the packets to and from the ledger are lost* | 46.2 / 84.7 / 103 | 135 | 0 |
| Every enclave restarts, and a tenth are cloned | The longest outage is 3.2 s; 2.0 s* | | 17,447; 16,461* |

Packets of 1,500 bytes were not tried.
