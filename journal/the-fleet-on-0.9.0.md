# The fleet on the final 0.9.0

On 300 hosts, through relays and with 0.1% loss, a write took **61 ms at the median and 585 at the p99, beside a bare echo's 189. So it misses the bar of that echo and 10 ms,** and the target of 40 by far.
None of 297 million answers was wrong, through kills and clones. The figures are worse than [the last fleet's](where-the-time-goes.md) 47 and 195, but so were the machines: 55% of the writes fell in a second in which
their machine was denied a core or more, against 26% then. **[Run in turn on one group's machines](#the-two-builds-in-turn), the two builds were level:** the p99 was 305 to 424 ms with the older and 347 to 374 with the final.
So the machines are the likely cause, though the whole fleet never ran both builds in turn. The runs also show [what stands in the way](#what-stands-in-the-way).

## The questions

The first was written before the runs. The last fleet had a p99 of 195 ms beside an echo's 73. Since then a starved host hands its tenants on, one slow replica no longer stops riding,
jitter no longer slows the tick, and only holders have a tenant's key. `keelbox connect` was not timed then.

1. **Do those bring the fleet's p99 to within 10 ms of the echo's, and if not, what stands in the way now?** One machine has neither the cores for 36 hosts nor a network between them.
   So one group goes first, on twelve machines, and the whole fleet only if that holds.
2. This one was added after the whole fleet's runs. **What is left of the gap when a machine has only two hosts, and so has cores to spare?** One group can say.
3. This one was added last, before its own runs. **Has the code become slower since the last fleet, or were only the machines worse?** One group can say, if the two builds run in turn on the same machines.

## The method

The machines, load, network, echo and tracing are [as last time](where-the-time-goes.md#the-method), and so are the words **quiet** and **stolen**. Every run for the first two questions used one plain release build, of `b99d444c`. No machine was picked.

Two things limit what the runs show. A relay is on its owner's machine, so its hop over a network is not timed. The load generator is there too, so moving tenants off a slow machine could not have helped their clients.

## The table

127 machines ran 300 hosts and nine groups. 40,000 tenants took 358,000 writes a second for five minutes. This is one run. None of 239 million answers was wrong, and all 21.9 million keys were read back.
**1.19 million requests failed, which is 0.55%.** Three machines had 97% of those. 1.12 million lost their connection, which a client leaves after a second of silence. 65,081 got `TRYAGAIN`, 12 got `UNKNOWN`, and 2,387 were never sent.

### 1. The time, and its limit

| | p50, ms | p99 | p99.9 | The last fleet's p99 |
|---|---|---|---|---|
| The limit: one round trip, and one append of 0.8 ms, [counted as before](where-the-time-goes.md#1-the-time-and-its-limit) | 30.8 | 30.8 | | |
| A bare echo, during the same five minutes | 36.0 | 189 | 965 | 73 |
| The second quickest of three echoes, which is what a write needs | 35.6 | 118 | 970 | |
| **A write** | **60.6** | **585** | 2,810 | 195 |
| Over the limit | 2.0 times | 19 times | | |
| A write, without the worst three machines | 60.2 | 346 | 732 | |
| A write on the best 90 machines | 59.1 | 254 | 478 | 94 |
| The echo on those | 35.8 | 114 | 390 | |
| A write in a quiet second of its machine, as 13% were | 47.3 | 99 | 164 | 73 |
| The echo in those seconds | 33.5 | 104 | 334 | 70 |

The last two rows meet the bar, but only because it is lenient: one slow replica is in the echo's tail, and not in a write's.

### 2. The phases

A single write's, in ms. The first three columns are the means of the writes in that band, and add up. 99.9% of the writes were traced. Those of a tenant that had moved to another machine could not be.

| Phase | The typical write | The slowest 1% | The slowest 1% in quiet seconds | The phase's own p50 | Its own p99 |
|---|---|---|---|---|---|
| In the load generator, which includes connecting again | 0.6 | **427** | 6.2 | 0.3 | 27 |
| Through the relay, until the owner applies it | 2.7 | **399** | 19.6 | 2.0 | 184 |
| Until the tick seals it | 3.1 | 101 | 5.7 | 2.8 | 51 |
| Until its anchor leaves: a bare one waits for the holders | 6.1 | 215 | 11.0 | 6.1 | 83 |
| Until the witnesses have answered | **44.8** | 155 | **66.4** | 43.7 | 126 |
| For the holders after that | 0.0 | 0.0 | 0.2 | 0.0 | 0.0 |
| Back through the relay to the client | 3.4 | 196 | 17.5 | 2.8 | 125 |
| All | 60.7 | 1,493 | 127 | 60.5 | 577 |

The fleet's, in seconds, all with 0.1% loss. A machine has finished when its last host has.

| Phase | Half of the machines | 90% | The last | Why the last was last |
|---|---|---|---|---|
| An empty host answers | 0.14 | 0.22 | 0.40 | It lost 1.3 cores |
| An empty replica is a witness | 0.67 | 0.90 | 0.95 | There is no tail |
| `tenant create-many 40000`, until all are served. Two runs | 10.1; 7.0 | 10.3; 7.1 | 10.4; 7.3 | There is no tail. The second run's figures are for hosts. The command [returned only after 38 s](#what-went-wrong) |
| A start with those tenants. Two runs | 1.56; 1.30 | 1.83; 2.04 | 1.94; 2.36 | The last lost over 4 cores each time. No host was taken for cut off, as one was before [B2221's fix](bugs/B2221-a-starting-host-is-taken-for-cut-off.md) |
| All nodes are killed under load: a replica is a witness again | 1.49 | 2.00 | 4.27 | It lost 2.3 of its 4 cores |
| A machine serves 99% of its tenants again | 5.9 | 6.7 | Over 20 | The last two lost 3.7 and 5.0 cores. The run had 115 takeovers |
| A machine's longest outage, as its clients saw it | 7.3 | 9.2 | 26 | The last four lost 3.3 to 4.9 cores |

### 3. What the machines did

These are mean cores, for the 90 machines with the best p99 and for all replicas. The first seven rows come from 5 s of sampled stacks on 31 and 11 machines, and the others are the kernel's counts over the whole run.
So the first seven do not add up to the eighth: they are 0.5 cores over it for hosts, and 0.2 under it for replicas.

| | A machine of three hosts | Share | A replica's machine | Share |
|---|---|---|---|---|
| Keelbox, computing | 1.99 | 25% | 0.48 | 12% |
| Keelbox, sending and receiving | 0.38 | 5% | 0.13 | 3% |
| Keelbox, in calls to the disk | 0.27 | 3% | 0.17 | 4% |
| Keelbox, sleeping and waking | 0.38 | 5% | 0.12 | 3% |
| The load generator | 0.38 | 5% | | |
| The tunnel | 0.50 | 6% | 0.63 | 16% |
| The kernel's threads and interrupts, and the echo | 0.57 | 7% | 0.56 | 14% |
| *Busy in all* | *3.94* | *49%* | *2.26* | *57%* |
| Waiting for the disk | 0.22 | 3% | 0.15 | 4% |
| Waiting for the hypervisor | 1.37 | 17% | 0.56 | 14% |
| Idle: waiting for the next request, tick or answer | 2.46 | 31% | 1.01 | 25% |

A host spent 770 µs on a write, its read and their relaying, against 730 last time. Some thread waited for a core 34% of the time. A replica used 0.86 cores and at most 329 MB, took 251 Mbit/s, and had 1,253 links, of which 41 were new each second.

### 4. Why the last were last

| Cause | Verdict | The measurement |
|---|---|---|
| **A slower machine** | Yes | Over 99% of the slowest 1% fell in seconds with a core or more stolen. One machine had 52% of them, three had 80%, and ten 97%. By rank, a machine's p99 follows its stolen time with a correlation of 0.77 |
| **A fault** | Yes, in the network | On the worst three machines the bare echo's own p99 was 0.9 to 2.0 s, so their packets queued outside Keelbox. Two machines were cut off long enough for 466 takeovers. A slow disk made hosts hand tenants over on two more. There were 2,461 fences, with the ways home |
| More work | Not at first | Every machine was offered the same load. But a client that gives up tries another host, and its requests then cross the tunnel. The third worst machine lost only 1.9 cores, and sent 18,000 packets a second against a mean of 13,000. That may be what kept its queue standing |
| Waiting for others | For what is left | In quiet seconds, a slow write spent 66 of 127 ms on the ledger |

| Stolen from a machine, cores | Machines | A write's p50 | Its p99 | The echo's p99 | Commits that rode |
|---|---|---|---|---|---|
| Under 0.5 | 7 | 49.8 | 101 | 124 | 59% |
| 0.5 to 1 | 27 | 53.1 | 173 | 124 | 50% |
| 1 to 2 | 40 | 60.2 | 309 | 146 | 37% |
| 2 or more | 26 | 90.7 | 1,521 | 436 | 12% |

In all, 37% of commits rode, against 20% last time on quieter machines.

## Kills and clones

Both runs had 0.1% loss and no tracing. No answer was wrong, and every key was read back.

| Fault | s | p50 / p99 | The echo's p99 | Answers checked | What clients saw |
|---|---|---|---|---|---|
| A replica is killed for 8 s, and later a host | 38 | 59.8 / 308 | 84 | 32.5 million | The replica was a witness again 1.1 s after its start. None of the dead host's tenants had a failure or a `FENCED`, and their longest outage was 619 ms. 172 requests that it was relaying failed. 4,096 others failed on two machines that lost 4 cores or more, some while the replica was down and some not. Nothing else failed |
| All 327 nodes are killed and started, and 30 hosts are started twice on their disks | 30 | 109 / 5,366 | 240 | 25.7 million | The median tenant had a write acknowledged after 3.5 s, and 90% after 6.5. One tenant on the slowest machine had none before the load ended. 278,586 requests failed. The clones split their tenants, and none was refused. No host [warned of lost writes](bugs/B2222-a-restart-warns-of-lost-writes.md) |

In the second run, one machine of the hundred started 10 s late and had no load. About 1,000 requests a second were still failing when that run ended, 25 s after the restart. Clients that had scattered over other machines are the likely cause, as last time: a machine sent 21,000 packets a second.

## One group

36 hosts and 4,800 tenants took 43,200 writes a second. Each figure is one run of 20 s, in ms, and the routes ran in turn. The loss was 0.1% unless a row says otherwise. None of 29 million answers was wrong.
With `connect`, each tenant had a process of its own **on its owner's machine,** and clients waited 5 s for an answer.

| Hosts on a machine | Route | p50 | p99 | The echo's p99 | The p99 in quiet seconds | Rode | Stolen: the median machine, and the worst | Failed |
|---|---|---|---|---|---|---|---|---|
| Four | Relayed | 73.9; 54.7 | 368; 266 | 84; 59 | 91; 67 | 17%; 62% | 1.8, 3.5; 1.6, 3.2 | 0 |
| | Direct | 60.4; 51.0 | 293; 177 | 107; 57 | 60; 58 | 42%; 56% | 2.1, 4.6; 2.1, 3.1 | 0 |
| | `connect` | 166; 149 | 5,984; 6,324 | 80; 112 | 1,342; 339 | 12%; 33% | 1.0, 3.0; 1.6, 3.1 | 146,106; 163,329 |
| | Relayed, at half the load | 42.6 | 172 | 53 | 51 | 76% | 1.4, 3.5 | 0 |
| | `connect`, at half the load | 56.3 | 1,382 | 70 | 1,150 | 62% | 1.4, 3.2 | 5,729 |
| Two | Relayed | 49.4; 46.9 | 106; 122 | 86; 68 | 90; 68 | 38%; 57% | 0.6, 2.5; 0.6, 2.6 | 0 |
| | Direct | 45.5; 43.4 | 92; **72** | 59; **69** | 67; 70 | 63%; 56% | 0.6, 2.8; 0.3, 1.4 | 0 |
| | `connect` | 48.8; 48.0 | 149; 157 | 58; 61 | 74; 78 | 59%; 58% | 0.2, 2.3; 0.3, 2.8 | 0 |
| | Relayed, with no loss | 41.4 | 140 | 54 | 54 | 89% | 0.8, 3.7 | 0 |

The sets of machines differ, and with two hosts on a machine a replica had 8 cores. **One run of the fifteen met the bar:** a direct one, in which no machine lost over 1.4 cores. The second quickest of three echoes had a p99 of 48 ms in it, so a stricter bar was missed there too.

**`connect` did not take the relay's cost away here.** 533 of its processes used 2.4 cores of a machine, and still 2.0 at half the load, so most of their cost does not follow the requests. Their timers and heartbeats are the likely cause, but that was not traced.
Beside four hosts they overloaded the machine. The slow machines then opened 200 to 400 connections a second, and 8 to 9% of requests got `TRYAGAIN`, `UNKNOWN` or `FENCED`. In the second run nothing had been fenced.
Customers would run those processes on their own machines, so the whole fleet was not run that way.

## The two builds in turn

**On one group, the final code was no slower than the last fleet's build, and no quicker.** That build's p99 was 389 ms here, twice its own 195 on the last fleet, so machines alone can move the figure that far.

The older build is `bcc66d32` with the first form of B2020's fix and the tracing of `1b9b8d03`, built again from those commits. The final one is `fb618e9c`. Both were plain release builds, and the final one's load generator drove both.
36 hosts and 4,800 tenants took 43,200 writes a second, through relays and with 0.1% loss. As in the whole fleet, a machine of 8 cores had three hosts, and a replica had 4 cores. That made 15 machines, and none was picked.

These are all the runs, in their order. Each lasted 20 s, and began with fresh processes on a copy of its build's newly created tenants. Times are in ms. No request failed, nothing was fenced, and none of 16.8 million answers was wrong.

| Run | Build | p50 | p99 | p99.9 | The echo's p99 | Rode | Stolen: the mean machine, and the worst | A machine's hosts, cores | Into a replica, Mbit/s |
|---|---|---|---|---|---|---|---|---|---|
| 1 | Older | 52.2 | 424 | 666 | 70 | 41% | 2.1, 5.2 | 2.40 | 264 |
| 2 | Final | 54.0 | 374 | 633 | 72 | 60% | 2.0, 4.7 | 2.57 | 356 |
| 3 | Final | 53.0 | 366 | 800 | 61 | 59% | 1.9, 4.5 | 2.57 | 373 |
| 4 | Older | 51.3 | 405 | 647 | 70 | 34% | 2.1, 4.6 | 2.44 | 242 |
| 5 | Older | 49.5 | 305 | 447 | 59 | 42% | 1.8, 4.7 | 2.50 | 290 |
| 6 | Final | 44.6 | 361 | 623 | 62 | 77% | 1.5, 4.5 | 2.65 | 482 |
| 7 | Final | 50.8 | 347 | 632 | 62 | 63% | 1.7, 4.5 | 2.60 | 414 |
| 8 | Older | 51.5 | 402 | 568 | 71 | 45% | 2.0, 4.8 | 2.44 | 296 |
| **All four** | **Older** | **51.0** | **389** | 603 | 68 | | 2.0, 5.2 | 2.44 | 273 |
| **All four** | **Final** | **50.0** | **362** | 657 | 65 | | 1.8, 4.7 | 2.60 | 406 |

The final build's runs lost a little less time, so its lead is no gain. With the writes sorted by what their machine lost in that second, the builds are level too:

| Stolen in that second, cores | The older build: share of writes | p50 / p99 | The final build: share of writes | p50 / p99 |
|---|---|---|---|---|
| Under 0.25 | 9% | 39.9 / 66 | 12% | 40.7 / 63 |
| 0.25 to 1 | 28% | 42.4 / 69 | 28% | 42.4 / 72 |
| 1 or more | 63% | 64.9 / 432 | 61% | 65.5 / 419 |

**The final code does cost more for the same wait.** Its hosts used 6% more processor time, which is 720 µs for a write and its read against 680. More commits rode, so a replica took half as many bytes again.
The typical write waited 4.6 ms less for its tick and its holders, but 2.9 ms more for the witnesses. Why the witnesses took longer was not traced.

These runs were short, and no machine's packets queued as on the whole fleet's worst three. So they do not explain that fleet's failed requests. Nor do they show whether the final code's extra bytes helped to fill those queues.

## What went wrong

- **`tenant create-many 40000` returned after 38 s, where it had taken 15.** Two runs were lost, because their nodes were stopped before that. Since only holders have a tenant's key, the command asked each set of holders for its secrets, one after another.
  `dc78a0dd` asks many at once. That has not been timed on a fleet.
- **My guess was that starved hosts would now hand their tenants on.** None did. See the first row below.
- **The older build should have run in turn with this one.** Without it, a change in the machines hides any change in the code. [That was done afterwards](#the-two-builds-in-turn), but only on one group.

## What stands in the way

| | What | The measurement | What to try |
|---|---|---|---|
| 1 | **No host ever judged itself starved** | Each was asked every 3 s, in every run. Seven machines lost over 3 cores for five minutes, and their median writes took 89 to 1,061 ms. [The rule](sick-hosts.md) wants a timer to be over 20 ms late for most of 2 s, and four times as late as in the rest of the cell. Which of its conditions failed was not recorded | Export the wait that the rule goes by, and set its limits from a fleet like this. Time it with clients on other machines |
| 2 | **Stolen time becomes a queue in a host** | The slowest 1% spend 595 of 1,493 ms on the way to the owner and back. With two hosts on a machine, on a quieter set, the relayed p99 was 106 to 122 and not 266 to 368. Direct clients had 72 to 92 | Cut a host's 770 µs, or give it more cores than its mean load needs |
| 3 | **Light loss stops about a third of the riding** | On the same machines, 89% of commits rode with no loss, and 38 to 57% with 0.1%. In quiet seconds the median was 39.5 ms against 44.4 to 46.6, and the p99 54 against 68 to 90. A replica had 77 links against 1,180, and 200 riders a second came with earlier cargo again, against 3,200 to 5,200. The run with no loss is a single one | Trace which rule holds the cargo back, and whether so many repeats are needed at 0.1% |
| 4 | **The witnesses add 4 to 9 ms to the echo** | The typical write's 44.8 beside 36.0, and 37.7 beside 34.0 in the group with no loss. A replica held a question for 2 to 5 ms, which is twice its sync. With two hosts on a machine, the witness's one thread was 88 to 99% busy. It works in turns that grow with the load, so that need not be its limit | Begin an append without waiting for the one under way. Find the load at which that thread gives way |
| 5 | **These machines** | The echo's own p99 was 189 ms, and 53 in the best run. A replica's tunnel was up to 90% busy. No design could show 40 on them | One group on machines with cores of their own and a real network |
