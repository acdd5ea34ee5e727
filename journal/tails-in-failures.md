# The tails in a roll, a failover and a first login

## The problem

| Case | Measured | Aim |
|---|---|---|
| `roll-ioredis`, two runs on a noisy machine | No errors. A write's p99 was 96 and 125 ms, and the longest 248 and 285. 0.02% of requests were cut off | 40; 250; 0.01% |
| `million-killed`, the other tenants' p99 | 43.5 ms with no fault, 66 in the failover, and 97 at the host's return | 40 |
| `million-peak`, an idle tenant's first write with its login | A p99 of 84 ms | 80 |

The machine had a load of 85 to 155 throughout, so every wall-clock figure below is only a hint, except [those from a quiet machine](#on-a-quiet-machine). Simulated figures are of one seed.
[The patch](failover-tail-trials.patch) has the trials that were not kept, the timing of a move's stages, and the simulated kill.

## A roll

### The longest write: fences waited behind pages of heads

[The earlier simulation](rolling-restarts.md) had 20 tenants a host, and no write took over 140 ms. With the real 133, one took 327.

I guessed at the shipments' tick of 250 ms, and then at the heir's opening of the region. Both were wrong. A drain took at most 36 ms and an opening 1. A fence took 40 to 50 ms, but whole waves of them took up to 310.

A host reads all its heads again whenever a replica may have restarted, and 8 s after its own start. In a roll the first comes just before the hosts stop, and the second about when tenants go home.
All 399 heads came as one page, on a link that answers in order, and the fences behind it waited with their tenants drained. Now only the first reading has full pages.

| `ROLL=3,133,1200`, with ioredis | Writes over 70 ms | p99 | Longest |
|---|---|---|---|
| Pages of 1,024 | 513 of 85,259 | 46 | 327 |
| **Later readings in about eight pages, of at least 64** | 351 of 84,186 | 45 | 132 |

The simulator's links have a window of 32 KiB. A real link that has just been opened or has been idle starts with less, but grows. So the gain on real processes may be smaller, and it has not been timed.

Pages of 64 for every host were rejected by reading. For each page the leader collects the anchors of all the host's later names, which for 10,000 copies would be 15 times the work.
So such a host still has full pages, and its fences can still wait behind one. A link of their own for these readings would mend that.

### The p99: the trips that a roll must take

Of 330,509 simulated writes with `ROLL=9,20,1200`, these were over 10 ms later than the median:

| They met | Writes | Longest, ms | Why |
|---|---|---|---|
| A move | 0.47% | 137 | A tenant moves twice, and each time pauses for a drain and a fence |
| A replica's restart | 0.24% | 85 | Not traced |
| A new connection | 0.19% | 92 | The login's confirmation |

That is 0.9%, so the p99 lies at the edge of the delayed writes, and any noise puts it among them. The counts are fixed for each node, and the benchmark restarts a host every two or three seconds.
The share would fall with a slower roll. Fencing behind the old owner's last anchor could halve the first row. It changes the handover's protocol, and was not built.

### Requests that are cut off

A real roll of six hosts cut off 79 requests, and 61 of them fell in three seconds. A connection with hundreds of requests a second is never owed nothing. Its host must stop reading, and then answer what it has read,
which takes a round trip. All that the client sends meanwhile is cut off, has no effect, and is sent again by ioredis. So the count is the busiest connections' rate times a round trip, for each close.

| `ROLL=3,20,1200` | Cut off | The longest stop |
|---|---|---|
| **Wait 1 s for the client to be owed nothing** | 64 | 1.4 s |
| Wait 4 s | 50 | 4.4 s |
| Close at a lull, which may shrink from 31 ms to nothing over 1 s | 54 | 1.0 s |
| The same from 62 ms, over 4 s | 53 | 3.9 s |

None halves the count, and the differences may be one seed's chance. None was kept.

## The other tenants in a failover

**The protocol does not delay them, as far as the simulator shows.** Processor time is free there. One host of three was killed for 5 s, with 100, 180 and 300 tenants a host, of which a tenth had clients.
The others' p99 was 53 to 58 ms before, and 50 to 57 in every second of the failover, the return and the way home. That speaks against fences ahead of anchors, and against bare commits.
The run with 300 had the small pages. [One without them went wrong](bugs/B620-a-simulated-cell-of-900-tenants.md).

**What is left is the heirs' processors.** These are one heir's cores, from a profile of `million-killed` at the full rate, in which the hosts were starved:

| | The write path | The other threads |
|---|---|---|
| Before | 0.75 | 0.30 |
| It takes 250 tenants a second | 0.82 | 0.73 |
| It has taken them | 1.05 | 0.43 |
| The host returns, and is sent 21 MB/s | 0.76 | 0.46 |
| Tenants go home, 75 a second | 1.04 | 0.58 |

A takeover costs about 1.7 ms, with the mirroring of the other heir's. The profile is flat, and its largest part is switching between about 100 threads, all of the write path's priority.
On an idle machine an heir takes 420 a second, which is 0.7 cores. It also has half as many writes again, on a host that used 2.1 of its 4 cores and already missed the aim.
At the return, each heir asks for 6,400 attachments a second, and reads every small gap at once, each on a thread.

The trial took 8 idle tenants at a time in place of 32, attached 800 a second, and read 2 gaps at a time. At 2,000 writes a second, it ran twice at once, and the present design once:

| | Present | Paced |
|---|---|---|
| Idle tenants taken a second | 220 to 300 | 100 |
| Threads seen in half a second of the takeover | 77 to 113 | 48 to 72 |
| Their cores, without the write path's | 0.44 to 0.68 | 0.31 to 0.61 |
| The others' p99 before the kill; in the takeover, ms | 46 to 125; 147 to 287 | 87 to 285; 123 to 282 |

The noise hides any gain, and the price is certain: idle tenants have no owner for nearly three times as long. So it was not kept.

### On a quiet machine

These are `million-killed` at `563258a8`, on 32 virtual cores that ran nothing else, with the three designs in turn. "Paced" is the patch's changes to `crates/mirror` and `crates/placement`,
with `X_IDLE=8 X_ATTACH=8 X_ALL=1 X_READS=2`. "Eight cores" is the present design with `HOST_CORES = 8` in `million.py`, which also doubles `--threads` and leaves the ledger and the load eight cores in all.
Each cell has three runs in their order. During those in italics the machine waited 56 to 296 core-seconds for its processor, and during the rest under 10.

| | Present | Eight cores | Paced |
|---|---|---|---|
| The others' p99 in the worst second, ms: before the kill | 49; *90*; 48 | 44; *49*; 44 | *44*; *56*; 41 |
| **While the host is away** | 123; *173*; 84 | **50; *60*; 48** | *77*; *121*; 58 |
| In about the first 10 s after its return | 67; *144*; 46 | 49; *79*; 55 | *63*; *121*; 61 |
| In all 40 s after its return | 94; *221*; 77 | 161; *100*; 99 | *375*; *151*; 97 |
| That second, counted from the return | 26; *39*; 27 | 28; *11*; 38 | *38*; *24*; 37 |
| The others' p99 over the whole run | 61; *104*; 55 | 84; *64*; 52 | *169*; *90*; 58 |
| Its own tenants' longest outage, ms | 471; *564*; 447 | 377; *489*; 385 | *456*; *618*; 443 |
| Its idle tenants are all served, s | 4.0; *4.2*; 3.9 | 4.1; *4.3*; 3.8 | *14.2*; *15.6*; 14.3 |
| An heir's busy cores, in the first 5 s at most | 3.4; *3.0*; 3.1 | 3.5; *4.2*; 3.6 | *2.8*; *3.1*; 3.1 |
| Its threads that wait for a core, likewise | 3.8; *4.3*; 3.2 | 1.8; *2.1*; 1.9 | *2.0*; *2.7*; 1.9 |

The last two rows are each second's sums from `/proc/PID/task/*/schedstat`. Before the kill, 0.4 to 1.2 threads waited. No other tenant's request failed, and every tenant was home within 40 s.

**The heirs' cores do cause the tail of the takeover.** It lasts as long as idle tenants are being taken. With eight cores it is 4 to 11 ms over the seconds before the kill, and with four it is 36 to 83.

**Pacing was again not kept.** It takes about a third off the worst second, but idle tenants have no owner for 3.5 times as long. And it misses 40 ms too. Every design does, since the cell misses that before the kill.

**I was wrong to blame the return itself.** The worst second after it comes 24 to 39 s later in eight runs of nine, and eight cores do not help. Its cause was not found. Tenants go home then, and the load's first tails are old enough to be folded.

All nodes shared one disk, so three more runs kept their data in memory (`--dir /dev/shm`). They were at `9d5957e9`, which gives waiting clients a head start, and on another such machine. It waited 8, 1 and 38 core-seconds.

| With no disk | Runs |
|---|---|
| The others' worst second, ms: before | 43; 40; 43 |
| While the host is away | 67; 56; 85 |
| After its return | 77; 57; 80 |
| Its own tenants' longest outage, ms | 501; 465; 478 |
| Its idle tenants are all served, s | 4.2; 4.1; 4.2 |

So the disk may add to both tails, but both are there without it.

## An idle tenant's first write

Forty idle tenants of a host with 3,333 were each timed by stage, with no other load on the fleet:

| | The handshake | `AUTH` | The first `SET` | The second |
|---|---|---|---|---|
| Least, ms | 3.6 | 31.0 | 31.7 | 31.9 |
| Median | 7.2 | 31.9 | 33.3 | 33.1 |

All 80 commits rode, so being idle costs a tenant nothing. The wait is two ordinary requests in a row. At the peak one takes 35.5 ms, with a p99 of 43.5, and the median of 72.9 leaves 2 ms for the rest.
One slow request of the two makes 81. So this aim follows from the one for the peak's p99. The only other design answers `AUTH` without the ledger, and [was rejected](a-million-tenants.md#an-idle-tenants-first-write).
