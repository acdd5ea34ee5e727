# Where the time goes

[The same table for the final 0.9.0](the-fleet-on-0.9.0.md) is newer than this one.

On 300 hosts, through relays and with 0.1% loss, a write took **47 ms at the median and 195 at the p99. The limit is 30.8, and the target of 40 is missed by far.** So is the bar for shared machines, which is
a bare echo's p99 and 10 ms: here 83. No answer was wrong. The tail belongs to a few machines that were denied their processors, and these machines were far noisier than [the last fleet's](the-fleets-tail.md#the-fleet-again).
So the runs cannot say what quiet machines would give. They do show [what the design adds](#what-stands-in-the-way), chiefly that four commits in five no longer ride once machines jitter.

## The questions

They were written before the runs.

1. **One group.** A replica hears 36 hosts, each on up to 32 links and with repeats. One machine has neither the cores for 36 hosts nor a network between them. What does that cost the replica, and what is
   the p99 at the peak through relays, with no loss and with 0.1%, beside a bare echo and beside 0.8.0? Where does the group break under more load, large values, a hot tenant or a dead replica?
   Twelve machines can say.
2. **The whole fleet,** if that holds. What is the p99 on 300 hosts with 40,000 tenants over five minutes, where do the slowest writes spend their time, and is any answer wrong when nodes are killed and cloned?

## The method

| What | How |
|---|---|
| Machines | Virtual, on AMD EPYC processors that others shared. A replica had 4 cores. A machine of 8 cores had three hosts of `--threads 2` and their load in the whole fleet, and four in the single group |
| Load | 1,200 writes a second on each host, with bursts, as many reads, and lifetimes on half the keys. Every answer was checked |
| Network | A tunnel in user space, with one thread on each machine. The ledger was 30 ms away. Packets had 1,500 B to and from the ledger, unless a row says otherwise, and 9,000 B between hosts. Loss is for each packet, each way |
| Relays | Every connection went through another host **on the owner's machine**. So the relay's work counts, and its hop over a network does not. [See below](#what-went-wrong) |
| Builds | Plain release builds. `c48645b3` is from before [B2020's fix](bugs/B2020-a-clean-path-passes-for-a-lossy-one.md). **The fixed build** is `bcc66d32` with a first form of that fix, and `54fb3c62` has its final form. All but 0.8.0 had the tracing of `1b9b8d03` |
| A write's phases | Each write of the generator was joined with its commit's line in the owner's log, [as `scripts/bench phases` does](../docs/internals/roofline.md#the-slowest-writes). Over 99.9% found theirs. The log's thread took 0.04 of a machine's cores |
| The bare echo | 100 UDP packets a second from each machine to each of three replicas' machines, during the load. A lost one is left out, so it is an echo with no loss even on a lossy path |
| Stolen time | The cores for which a machine was ready to run and its hypervisor ran something else, read each second. A **quiet** second lost under 0.25 cores, and a **starved** one 1 or more |

The stage histograms could not have given the table. Each has its own tail, and they do not say whether the same writes are in them. They also miss the way to and from the owner.

## The table

The whole fleet had 127 machines, of which none was picked: 100 for 300 hosts, and 27 for nine groups. 40,000 tenants took 360,000 writes a second for five minutes, with 0.1% loss and the fixed build. This is one run.
None of 240 million answers was wrong, and every key was read back. 1,493 requests failed, all on the most starved machine. No tenant was fenced during the load.

### 1. The time, and its limit

| | p50, ms | p99 | p99.9 |
|---|---|---|---|
| The limit | 30.8 | 30.8 | |
| A bare echo, during the same five minutes | 32.9 | 73 | 109 |
| **A write** | **46.9** | **195** | 435 |
| Over the limit | 1.5 times | 6.3 times | |
| A write on the best 90 machines | 46.2 | 94 | 158 |
| A write in a quiet second of its machine | 43.7 | 73 | 109 |
| The echo in those seconds | 32.0 | 70 | 108 |

The limit is one round trip and one append at a witness. The round trip is 30.0 ms, and the quickest 1% of echoes took 29.9. An append is two syncs in a row, which took 0.8 ms on average on the quickest replicas, in the run with no loss.
It leaves out the computing and four messages within one machine, and takes a lost packet to cost nothing, since two replicas of three are enough. The quickest write in ten thousand took 33.4 ms.

The echo asks one replica's machine, and a write needs only the quickest two of three. So a starved replica is in the echo's tail more than in a write's, and the bar is lenient.

### 2. The phases

A single write's, in ms. The first three columns add up: each is the mean of the writes whose whole wait lies in that band. The typical ones lie between the 45th and the 55th percentile.

| Phase | The typical write | The slowest 1% | The slowest 1% in quiet seconds | The phase's own p50 | Its own p99 |
|---|---|---|---|---|---|
| In the load generator | 0.4 | 12.2 | 7.1 | 0.2 | 7.8 |
| Through the relay, until the owner applies it | 1.1 | **80.5** | 2.8 | 0.8 | 38.2 |
| Until the tick seals it | 2.9 | 27.6 | 4.7 | 2.8 | 19.9 |
| Until its anchor leaves: a bare one waits for the holders | 3.5 | 40.5 | 5.5 | 3.6 | 29.9 |
| Until the witnesses have answered | **37.4** | **79.3** | **61.9** | 37.1 | 71.7 |
| For the holders after that | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| Back through the relay to the client | 1.7 | 59.1 | 6.8 | 1.4 | 33.5 |
| All | 47.0 | 299 | 89 | 46.9 | 195 |

The fleet's, in seconds. A machine has finished when its last host has. The nodes were asked every 0.1 s.

| Phase | Half of the machines | 90% | The last | Why the last was last |
|---|---|---|---|---|
| An empty host answers | 0.14 | 0.15 | 0.49 | It lost 3.6 cores |
| An empty replica is a witness | 0.60 | 0.72 | 0.81 | There is no tail |
| `tenant create-many 40000`, until all are served | 6.25 | 6.35 | 6.38 | There is no tail: all wait for the one command. That returned only after 14.8 s, and 0.8.0's after 12.3 |
| A start with those tenants, with no loss | 1.17 | 1.31 | 1.88 | The last four lost 1.6 to 4.7 cores in the load that followed |
| The same with 0.1% loss | 1.20 | 1.57 | Over 12 | A fault: one host [was taken for cut off](bugs/B2221-a-starting-host-is-taken-for-cut-off.md), and its tenants went to its neighbours. The last but one took 2.65 |
| All nodes are killed under load: a replica is a witness again | 1.20 | 1.32 | 2.15 | It lost 2.4 of its 4 cores |
| A machine serves 99% of its tenants again | 2.98 | 3.45 | 5.90 | The last four lost 2.6 to 4.0 cores. None of them had a clone |
| A machine's longest outage, as its clients saw it | 3.9 | 5.3 | 9.2 | The same: the last two lost 3.8 and 4.0 |

### 3. What the machines did

These are mean cores, for the 90 machines with the best p99 and for all replicas. The last three rows and the total of the busy ones are the kernel's counts over the whole run. The busy rows come from 5 s of sampled stacks on
30 and 11 machines, sorted by the kernel's functions in them. The two ways differ by up to 0.12 cores.

| | A machine of three hosts | Share | A replica's machine | Share |
|---|---|---|---|---|
| Keelbox, computing | 1.81 | 23% | 0.47 | 12% |
| Keelbox, sending and receiving | 0.33 | 4% | 0.12 | 3% |
| Keelbox, in calls to the disk | 0.26 | 3% | 0.17 | 4% |
| Keelbox, sleeping and waking | 0.29 | 4% | 0.12 | 3% |
| The load generator | 0.37 | 5% | | |
| The tunnel | 0.44 | 6% | 0.62 | 16% |
| The kernel's threads and interrupts, and the echo | 0.61 | 8% | 0.59 | 15% |
| *Busy in all* | *3.99* | *50%* | *2.23* | *56%* |
| Waiting for the disk | 0.22 | 3% | 0.15 | 4% |
| Waiting for the hypervisor | 0.61 | 8% | 0.50 | 13% |
| Idle: waiting for the next request, tick or answer | 3.18 | 40% | 1.11 | 28% |

A host spent 730 µs on a write, its read and their relaying. Its machine's disk had work 40% of the time, and some thread waited for a core 25% of the time. The machine sent 164 Mbit/s and wrote 43 MB/s.
A replica used 0.80 cores and at most 311 MB, took 171 Mbit/s, and had 1,165 links, of which 37 were new each second.

### 4. Why the last were last

| Cause | Verdict | The measurement |
|---|---|---|
| **A slower machine** | Yes | Starved seconds had 26% of the writes and **99% of the slowest 1%**. One machine, which lost 4.4 cores, had 51% of those, three had 70% and ten 97%. By rank, a machine's p99 follows its stolen time with a correlation of 0.68 |
| More work | No | Every machine had 3,600 writes a second. In quiet seconds, a burst's writes had a p99 of 80 and the others 71 |
| A fault | No | No node failed, and nothing was fenced |
| Waiting for others | For what is left | In its machine's quiet seconds, a slow write spent 62 of 89 ms on the ledger. A replica that lost under 0.15 cores held a question for 2 to 4 ms on average, and the two that lost about 2 cores for 16 and 26. Those two were in different groups |

| A machine's place by p99 | Its p50 | Its p99 | Stolen, cores | Commits that rode |
|---|---|---|---|---|
| Best | 42.0 | 58 | 0.24 | 32% |
| Middle | 43.5 | 82 | 0.26 | 6% |
| 90th | 47.3 | 161 | 1.66 | 18% |
| Worst | 198 | 726 | 4.35 | 0% |

## The whole fleet's other runs

| Build | Loss | s | p50 | p99 | The echo's p99 | Rode | A machine's hosts, cores | Failed | Answers checked |
|---|---|---|---|---|---|---|---|---|---|
| Fixed | None | 15 | 47.5 | 229 | 72 | 26% | 2.48 | 0 | 13.7 million |
| 0.8.0 | None | 15 | 44.3 | 228 | 80 | 100% | 2.45 | 0 | 13.7 million |
| Fixed. A replica and a host are killed, and then everything | 0.1% | 65 | 50.9 | 2,443 | 92 | | | 98,890 | 53.8 million |
| `54fb3c62`. A replica and a host are killed | 0.1% | 38 | 46.1 | 239 | 76 | 18% | 2.41 | 1,669 | 32.5 million |

No answer was wrong, and the last two runs read back every key. The first two rows below are from the last run.

| Fault | What clients saw |
|---|---|
| A replica is killed for 8 s | Nothing. It was a witness again 1.2 s after its start |
| A host is killed for 8 s | 157 requests failed, 12 of them with `FENCED`. The longest outage was 887 ms. The run's other failures were on a machine that lost 5.2 cores |
| All 327 nodes are killed and started, and 30 hosts are started twice on their disks | The median tenant had a write acknowledged after 2.9 s, and 90% after 4.0. Each pair of clones split its tenants and settled. None was refused. Hosts [warned of writes that the ledger might have lost](bugs/B2222-a-restart-warns-of-lost-writes.md), though all 4.9 million keys were right |

After that restart the median stayed at 70 ms. On the 13 machines that were looked at, the clients had scattered over 50 to 180 hosts. That is the likely cause, since their relays were now on other machines, [which this network cannot carry](#what-went-wrong).

## One group

36 hosts and 4,800 tenants took 43,200 writes a second. Each figure is one run of 10 s, in ms, and the builds ran in turn. No answer was wrong in any run on this page.

### What a replica costs

| Build | Loss | Its cores | Links | New links a second | Mbit/s in | Packets a second, in and out | Memory, MB | Disk, MB/s | Commits that rode |
|---|---|---|---|---|---|---|---|---|---|
| 0.8.0 | None | 0.91 to 0.93 | 77 | 0 to 1 | 463 | 59,000 | 198 | 70 | 100% |
| 0.8.0 | 0.1% | 0.89 | 77 | 1 | 437 | 55,000 | 211 | 61 | 100% |
| `c48645b3` | None | 0.98 | 787 | 128 | 215 | 44,000 | 224 | 41 | 34% |
| `c48645b3` | 0.1% | 0.98 | 768 | 112 | 170 | 40,000 | 208 | 37 | 18% |
| Fixed | None | 0.85 to 0.91 | 139 to 157 | 3 to 4 | 215 to 296 | 37,000 to 45,000 | 184 | 45 to 55 | 35 to 59% |
| Fixed | 0.1% | 0.94 | 1,045 | 56 | 255 | 46,000 | 247 | 43 | 37% |

**The new transport costs a replica little:** under a tenth of a core and about 50 MB, for a thousand links. Its bytes are fewer only because fewer commits ride. The tunnel took another 0.6 to 0.7 cores.
Of the last row's time, 0.43 cores were computing, 0.19 on its disk, 0.12 on sockets and 0.10 on wake-ups. The witness asked for a gap of only 0.1 ms, so its loop was never the limit, and nothing in it was changed.

### The waits

The first six rows are from one set of machines. The rest are from another, on which one machine lost over 5 of its 8 cores in all runs but the first.

| Build | Loss | p50 | p99 | The median host's p99 | The echo's p99 | Stolen: the median machine, and the worst | Failed |
|---|---|---|---|---|---|---|---|
| Fixed | None | 45.8; 48.5 | 314; 186 | 104; 81 | 65; 57 | 0.8, 4.7; 0.8, 3.4 | 0 |
| 0.8.0 | None | 46.1; 45.2 | 194; 182 | 82; 83 | 71; 55 | 1.2, 3.7; 0.7, 3.5 | 0 |
| **Fixed** | **0.1%** | **52.0** | **104** | 97 | 45 | 1.2, 2.9 | 0 |
| 0.8.0 | 0.1% | 200 | 1,372 | 787 | 58 | 0.7, 3.4 | 758 |
| Fixed, with all files in memory | 0.1% | 43.2 | 263 | 71 | 60 | 0.6, 4.1 | 0 |
| Fixed, at twice the load, with four threads | 0.1% | 71.0 | 468 | 158 | 93 | 0.8, 3.9 | 0 |
| `c48645b3`, with packets of 9,000 B | None | 50.3; 47.3 | 125; 846 | 85; 75 | 47; 115 | 0.6, 2.1; 0.3, 5.5 | 0; 604 |
| 0.8.0, with 9,000 B and then 1,500 | None | 43.7; 43.9 | 1,735; 918 | 78; 74 | 472; 115 | 0.3, 5.9; 0.2, 5.3 | 24,026; 196 |
| `c48645b3` | None | 54.8 | 756 | 109 | 114 | 0.4, 5.5 | 539 |
| `c48645b3`, with two threads and then four | 0.1% | 59.2; 59.0 | 761; 749 | 111; 115 | 123; 83 | 0.9, 5.5; 1.1, 5.4 | 73; 28 |
| 0.8.0, the same | 0.1% | 194; 192 | 1,926; 1,001 | 663; 631 | 91; 98 | 0.6, 5.2; 0.7, 5.5 | 7,488; 281 |

The last row lacks the starved machine's load, which left no result. Every failure on this page is a connection that its client left after a second of silence, or that a kill broke, unless the text says otherwise.

**With loss the new transport is what makes the group usable:** 0.8.0's one TCP window cannot carry the riders, and its median is 200 ms. With no loss the two are about level, and 0.8.0's median is up to 3 ms better.

### Its limits

These ran on `c48645b3` with four threads for each host, no loss and packets of 9,000 B, on the set with the starved machine. So the quiet seconds say more about the design than the whole does.

| Load | Writes a second | p50 / p99 | In quiet seconds | Failed | Rode | Where it gives way |
|---|---|---|---|---|---|---|
| Twice the peak | 86,400 | 80 / 1,003 | 61 / 142 | 299 | 1% | The hosts' machines. Threads waited for a core 55% of the time, against 36 to 44% at the peak |
| Four times | 163,300 of 172,800 | 150 / 2,726 | 117 / 588 | 189,727 | 0% | The same. The quiet seconds' slowest writes spent 582 of 838 ms **before the owner applied them**. Nothing was refused, and clients gave up |
| Values of 4 KiB | 42,500 | 87 / 2,282 | 68 / 148 | 16,357 | 8% | Mirroring: a machine sent 470 Mbit/s and wrote 172 MB/s. The slowest 1% waited 743 ms to be sealed and 929 for their holders |
| Values of 64 KiB, 60 a second on each host | 2,200 | 45 / 637 | 41 / 59 | 0 | 12% | It holds. A write waits 5 ms for its holders |
| The peak, and one tenant with 10,000 writes and as many reads on 64 connections | That tenant: 7,200 | Its own: 1,112 / 3,123 | The others': 45 / 68 | 56,938 of its own, 3 of the others' | 16% | Its machine, which was not traced. Again nothing was refused |
| A replica killed for 8 s, with 0.1% loss, 1,500 B and two threads | 43,200 | 56 / 696 | 49 / 88 | 310, all but 45 before the kill | 43% | It holds. No second stands out. The replica was a witness again 1.0 s after its start |

**The ledger was never what broke.** At four times the load a replica used 1.03 cores, against 0.98 at the peak. Nine machines of hosts cannot saturate one group.

## What went wrong

- **The first runs relayed through another machine, and timed the tunnel.** A machine sent 37,000 packets a second instead of 10,000, and its tunnel's one thread was 76 to 87% busy. The p50 was 81 to 84 ms with
  both builds, and a typical write spent 16 ms on its way to the owner and 14 on its way back. A real network should add a fraction of a millisecond. So relays were moved to the owner's machine.
- **Picking quiet machines failed again.** For the first group, 12 of 26 were kept after a probe of 16 s. The quietest of all lost 0.04 cores in the probe, 0.17 in the first run and 5.9 in the second. No other set was picked.
- **A commit's count of transactions does not say which writes it has.** A join by counts lost a tenth of the writes, since commits had both fewer and more transactions than the client had sent writes. The join now goes by time, and uses the counts only to break ties.
- **Four threads for a host gained nothing** over two, although a burst can fill two.

## What stands in the way

In order of what each costs the main job here.

| | What | The measurement | What to try |
|---|---|---|---|
| 1 | **A starved host keeps its tenants, and its clients.** It is slow and never dead, so nothing moves | One machine of 100 had half of the slowest writes, for five minutes, with a median of 198 ms. No tenant was fenced. Without the worst ten, the p99 is 94 and not 195 | Let a host judge itself by how late its own ticks are, and hand tenants to its mirrors. |
| 2 | **[Riding stops under jitter](bugs/B2220-one-slow-replica-stops-riding.md),** and one slow replica stops it for its whole group | With no loss, 26% of commits rode against 0.8.0's 100%, and the median was 3.2 ms worse. With loss 20% rode. A typical write waits 3.5 ms before its anchor leaves, and the slowest 40 | Judge the path by the quickest majority, and send the slow link no cargo |
| 3 | **A host's cost leaves no room.** It is why stolen time becomes a queue | 730 µs for a write and its read, two thirds of it computing, and no one function stands out in the profile. The slowest 1% spend 140 of 299 ms on the way to the owner and back, where a typical write spends 2.8 | Take the relay out of the way, as `keelbox connect` does. That was not timed here |
| 4 | **The witnesses add 7 ms to the round trip,** where their append needs 0.8 | The typical write's 37.4, beside an echo's 32.9. A quiet replica holds a question for twice its append. With all files in memory, in one pair of runs, a group's phase fell from 38.1 to 34.5, and its median from 52 to 43 | Begin an append without waiting up to 1 ms for the one under way. Time that on a real disk first: here a replica already makes 4,100 disk writes a second |
| 5 | **The tick is long** | A typical write waits 2.9 ms for it, where a sixteenth of the round trip would make that about 1. The witnesses asked for 0.1 ms, so it is the pacer, the budget or the machines' slowness. Which was not traced. In quiet seconds it is 2.4 | Probably the same change as the second |
| 6 | **Overload queues where nothing refuses it** | At four times the peak, 582 of the slowest writes' 838 ms were before the owner. A hot tenant's clients waited 1.1 s, and got no refusal | Bound what waits in a relay and a socket by its age |
| 7 | **These machines** | The echo's own p99 is 73 ms, so no design could show 40 on them. Relays on other machines could not be timed at all | One group on machines with cores of their own and a real network |

The ledger's capacity and the new transport's links do not stand in the way.
