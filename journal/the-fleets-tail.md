# The fleet's tail

## The question

On one machine, 18 hosts have a p99 of 42 to 46 ms. On [72 hosts](riding-on-72-hosts.md) it was 65 to 103, and nothing measured said why. One machine has neither the cores for 72 hosts nor
a disk for each, so only separate machines can say which of these holds the tail:

1. the replicas' disks, which now take every commit;
2. the hosts' disks;
3. the number of messages, which a longer tick would cut;
4. the hosts' share of their machines' processors.

Those runs left one more question. Every fixed tick did better than the one that hosts choose, but the machines' noise changed as much between two runs. Does a pacer that ignores stalls gain, when the
designs alternate within one run, and does it still protect a group that hears 72 hosts?

## The machines

There were 24 virtual machines of 8 cores: 18 with four hosts of `--threads 2` and their load, and one for each replica, 30 ms away. The 9,600 tenants took 86,400 writes a second, with as many reads, and
lifetimes on half the keys. The build was `3ae72d3c` with switches. No request failed, and no answer was wrong.

**They were noisier than in any earlier sitting.** A host's machine used 3.3 cores, and waited for its processor for another 1.5 on average. That **stolen** time went from 0 to 4.3 cores, and moved
between machines from one run to the next.

## One thing at a time

Each figure is one run of 10 s, in ms. There are two ledger groups, each on machines of its own, unless a row says otherwise.

| Change | p50 | p99 | The median machine's p99 | A bare echo's p99 | Stolen from a replica's machine, cores |
|---|---|---|---|---|---|
| None | 42.0; 44.9; 44.4 | 129; 127; 106 | 67; 68; 72 | 58; 51; 47 | 1.8; 2.6; 2.1 |
| One group | 44.1 | 119 | 67 | 62 | 1.9 |
| One group, with the replicas' files in memory | 39.5 | 121 | 66 | 60 | 1.9 |
| The hosts' files in memory | 39.1 | 83 | 58 | 51 | 1.8 |
| All files in memory | 38.9 | 93 | 57 | 56 | 2.1 |
| `--threads 1` | 42.5 | 83 | 68 | 51 | 2.0 |
| Hosts held to four of their machine's cores, and a replica to two | 40.5; 37.2 | 89; 104 | 59; 50 | 50; 50 | 1.9; 1.1 |
| A fixed tick of 6 ms | 37.6; 41.1; 42.4 | 83; 99; 102 | 52; 61; 58 | 45; 45; 58 | 0.9; 1.7; 2.1 |
| A fixed tick of 2 ms | 37.9 | 85 | 50 | 45 | 1.4 |
| 18 hosts, one on each machine, and one group | 34.7 | 55 | 46 | 39 | 2.0 |

**The tail belongs to the two or three machines that lose most time.** In the first run of the table, those that lost 3 cores or more had a p99 of 111 to 177, and those that lost under one had 55 to 69.
Two machines of 18 have a ninth of the writes, so they set the fleet's p99. On one that lost 4.2 cores, a write took 94 ms on average: 5 in the load generator, 9 for its tick, 52 for the ledger, and 28
to and from its connection. Every wake-up is slow there, and no single stage is at fault. With no disk at all the p99 is still 93.

With `--threads 1` a host spent 386 µs on a write and its read, against 431 to 454 with two.

## The pacer

The witnesses of two groups asked for a gap of only 0.1 ms. So the hosts' ticks of 5 to 7 ms came from the pacer, which leaves twice the queue that it sees on the way. It takes the least of eight delays for a queue that
stands, and one stall of a machine can delay all eight. The guess was that this cost 3 to 5 ms, since the fixed ticks did better.

[A pacer that looks over 125 to 250 ms](patient-pacer.patch) ignores such stalls. To beat the noise, five designs took turns within one run, for 4 s each, by the wall clock on all machines at once. The first second of each turn
is left out. Two groups had five rounds, and one group three. A figure is the median over all machines and seconds of that second's p50 or p99.

| Design | Two groups: p50 | p99 | One group: p50 | p99 |
|---|---|---|---|---|
| As it is | 36.3 | 48.1 | 38.6 | 46.8 |
| The patient pacer | 36.4 | 47.7 | 38.8 | 47.6 |
| No pacer | 35.9 | 45.6 | 39.1 | 49.9 |
| The patient pacer, and witnesses that read only every 0.7 ms | 36.3 | 45.6 | 39.0 | 48.2 |
| The patient pacer, and holders that aim for a quarter of the round trip, not two fifths | 36.9 | 49.8 | 40.0 | 51.5 |

**The guess was not borne out, and nothing was changed.** No pacer gains 2 ms of p99 with 36 hosts in a group, and loses 3 with 72. More hurried holders lose. The replicas' machines were quiet this time, and lost only
0.2 to 0.4 cores, so a gain behind stalling replicas is still possible. The two whole runs had a p99 of 89, beside an echo's 46 and 47.

Runs of 10 s in turn cannot compare designs on such machines. The first table's fixed ticks looked like a gain of 20 ms, and mostly had the quieter replicas.

## The whole fleet

Only separate machines can say what the p99 is on 300 hosts with 40,000 tenants, over five minutes and beside 0.5.0, and whether any answer is wrong there when a replica and a host are killed.

There were 75 machines of 8 cores, each with four hosts and their load, and 27 of 4 cores for the replicas of nine groups. The load was 360,000 writes a second, with as many reads and lifetimes on half the keys.
The build was `a87e47c9`, which has [parallel sealing](bursts.md). No machine was picked for being quiet. The rows are in the order in which they ran.

| Build | s | p50 | p99 | p99.9 | A bare echo's p50 | Its p99 | Stolen from a host's machine, cores | A host's µs | Failed |
|---|---|---|---|---|---|---|---|---|---|
| **`a87e47c9`** | 300 | **37.4** | **137** | 353 | 31.5 | 52.6 | 0.9 | 482 | 18,858 |
| 0.5.0 | 15 | 43.3 | 119 | 183 | 31.2 | 47.2 | 1.2 | 484 | 0 |
| `a87e47c9` | 15 | 38.3 | 91 | 139 | 32.0 | 49.3 | 1.1 | 449 | 0 |
| 0.5.0 | 15 | 45.3 | 163 | 256 | 31.4 | 51.7 | 1.4 | 479 | 0 |
| `a87e47c9` | 15 | 38.1 | 83 | 133 | 32.0 | 46.0 | 1.1 | 445 | 0 |
| 0.5.0 | 15 | 45.1 | 139 | 216 | 32.0 | 49.5 | 1.3 | 482 | 0 |
| `a87e47c9` | 15 | 38.4 | 103 | 173 | 31.8 | 47.4 | 1.2 | 453 | 0 |
| The same, with a replica and a host killed for 6 s | 15 | 38.7 | 85 | 143 | 31.7 | 45.3 | 1.1 | 449 | 210 |

**The aim, 40 ms or 10 over the echo, is missed by far.** The median is 5 to 7 ms better than 0.5.0's, and the p99 a quarter to a half. No answer was wrong, of 219 million in the long run and 13 million in each of the others.
Every failure was a lost connection. The kills' longest outage was 554 ms. A replica took 0.67 cores.

The tail again follows stolen time. In the short runs the best machine had a p99 of 40 to 43, and the worst 162 to 207. In the long run the median machine's p99 was 71, and the median over all machines and seconds 49.
So even the best machines do not reach 40. By the timings on one machine, the likely cause there is the bursts.

## Every tenant folded at once

The long run was worse than the short ones on quieter machines, and it alone had failures with no fault. Its timeline said why. The failures began at seconds 58, 118, 179 and 238, on five machines. At those seconds the median machine's p99
went from about 48 ms to between 67 and 80, and its p50 rose by 4 to 6. On the worst machine clients heard nothing for their second of patience and left, and one tenant was out for 4.9 s.

The first guess was the expiry sweeper, whose longest sleep is a minute. But a busy tenant never sleeps that long. Three hosts on one machine showed the same spike in a run of 64 s, and its profile had the sorting of a fold.
A tail was folded once it was a minute old. All of a host's tenants got their first write in the same second, so they all folded in one second of each minute. The same follows any restart or failover.

| Option | Verdict |
|---|---|
| Run one such fold at a time | Not built. They would still all run within a few seconds |
| **Give each region its own age, from 40 to 80 s** | Kept. The mean is still a minute. It comes from the number of regions that were open before it, so it needs no randomness |

The two builds ran side by side on a busy machine, once, so only processor time counts. Three hosts took 2.4 cores in that second before, against 1.2 in the median second. After the change they took 1.1 then, and at most 1.6 in any second from 35 to 83.
On the fleet the spikes were about 15 of 300 seconds, and the median second's p99 was 130, so this could not have mended that run's miss.

No run of 10 to 30 s could have shown this, and nearly all timings were that short. The ten minutes of a full cell had cores to spare.

## The fleet again

The lost connections showed only on the whole fleet, on its five most starved machines. Do they go once the upkeep is spread, and what is the p99 over five minutes then? Only a fleet of the same size can say.

It had 102 new machines, with the same sizes and load. This was their only run, and none was picked for being quiet.

| Build | s | p50 | p99 | p99.9 | A bare echo's p50 | Its p99 | Stolen from a host's machine, cores | A host's µs | Failed |
|---|---|---|---|---|---|---|---|---|---|
| `644fe1e1` | 300 | 36.2 | **59.2** | 94.7 | 30.8 | 39.4 | 0.34 | 491 | 0 |

None of 219 million answers was wrong, and the longest write took 1.0 s. A replica took 0.72 cores. The spikes at each minute are gone: the worst seconds were 82 to 86 and from 283 on, with a p99 of up to 115. The median second had 58.

**The aim, here 49.4 ms, is missed by 10.** The fall from 137 is not the code's gain, since these machines lost about a third as much time. For the same reason, the run does not prove that badly starved machines now keep their connections.
The tail still follows stolen time:

| A machine's place by p99 | Its p99 | Stolen, cores |
|---|---|---|
| Best | 43 | 0.10 |
| Middle | 53 | 0.30 |
| Third worst | 78 | 0.66 |
| Worst | 143 | 1.41 |

On average a write waited 1.6 ms for its tick and 33.7 for the ledger, of which a witness held it for 2.0. That leaves 2.3 ms of its 37.6 for the load generator, the connection and sealing.
