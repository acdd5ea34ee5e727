# The fleet's packets, and what 0.10.0 does about them

**On 300 hosts the aims for waits are missed, and the fleet still collapses behind a balancer,** though with half the wait and half the failures of 0.9.0. Direct, its one run was worse than 0.9.0's.
On one group, with one later fix, the median is a quarter lower than 0.9.0's, and 88 to 99% of commits ride. No answer was wrong in any run. [What stands in the way](#what-stands-in-the-way) is mostly starved machines, and the one thread that forwards each machine's packets.

## The questions

The first three were written before the runs.

1. **On machines like the fleet's, which of a request's segments go where, and why do commits go bare?** One machine has no tunnel and no neighbours, so it shows neither. One group is the least that has a replica with 36 hosts.
2. **Do the changes hold there, each beside the build before them?** The same group can say.
3. **Does the whole fleet meet its aims, direct and behind a balancer, in turn with 0.9.0?** Only 300 hosts have a trunk for nearly each connection, and a slowest tenth.
4. **Is the new code slower than 0.9.0 with direct connections?** The whole fleet's one pair of runs suggested so. One group can run several pairs for a tenth of the cost.

## The method

The machines, load and echo are [those of the last study](full-size.md): four hosts of two threads on each virtual machine of 8 cores, a replica on each of 4, and the ledger a real 30 ms away. Packets can have 60,000 bytes. No loss was added, and no machine was picked.
Each build has its own tenants on the same machines, and is its own load generator. Every build is a plain release build. [The script](fleet-packets-rig.patch) now also asks each socket what it has sent.

A socket that closes during a run is not counted, so the counts by socket are too low where clients reconnect. Segments are divided by the requests that succeeded. Waits are in ms.

## A request's segments

**The last study's 6.6 and 16 were not all Keelbox's.** They were each machine's count of TCP segments, and the tunnel between these machines is itself TCP. It adds about two and a half for each packet that crosses. The aims of 5 and 8 were set by that count.

The first three columns are for one group of 36 hosts on quiet machines, before the changes (`f8491c9e`). The fourth is the same on other machines, after them (`ac07ac98`). A cell has the segments with data, and then the bare ACKs.

| For a request | Direct | Behind a balancer | The same at half the rate | Behind a balancer, after | The least, if no two requests share a segment |
|---|---|---|---|---|---|
| From clients | 0.97 + 0.41 | 0.96 + 0.35 | 0.98 + 0.48 | 0.91 + 0.33 | 1 |
| Between hosts | 0.26 + 0.07 | 1.85 + 0.72 | 2.39 + 1.05 | 1.62 + 0.51 | 0.17, and 2 more if relayed |
| To the ledger | 0.52 + 0.08 | 0.40 + 0.08 | 0.89 + 0.19 | 0.31 + 0.08 | 0.33 |
| From the ledger | 0.42 + 0.10 | 0.34 + 0.08 | 0.80 + 0.15 | 0.26 + 0.06 | 0.33 |
| **All, with the replies to clients** | **4.0** | **6.0** | 8.2 | **5.1** | 2.8; 4.8 |
| The machines' own count | 9.1 | 15.4 | 23.4 | 14.2 | |

The least has a request and a reply on each hop, a message to and from two mirrors every 10 ms, and one to and from three witnesses every 3.75 ms. TCP adds [about 0.75 bare ACKs on each hop](trunks-at-rest.md#bare-acks).
The counts fall when machines are slow, since more then shares a segment. So they compare only roughly across sets of machines.

`scripts/bench packets` counts the same on one machine, with packets of 1,500 bytes. Before the changes it had 7.8 segments, 8.6 system calls, 1.7 context switches and 268 µs of a host for each request. Riders' bytes set the segments there, and not their messages.

| Change | By itself |
|---|---|
| [Probes ride, and an idle trunk rests](trunks-at-rest.md) | Relaying adds 3.5 segments for 3.7. An idle trunk has 0.25 messages a second for 4 |
| [Replies carry the ACKs](trunks-at-rest.md#bare-acks) | Relaying then adds 2.6 to 2.9 |
| [A late processor is no narrow link](late-processors.md) | 99% of commits ride for 34%, in the simulator with a tenth of the time stolen |
| [Batches are spaced](fewer-batches.md) | A quarter of the packets and syncs, with mirrors 140 ms away |
| [Fewer wake-ups](wake-ups.md) | A quarter fewer sleeps, and under 1% of the processor time |

## 300 hosts, in turn with 0.9.0

These are all the runs, in their order, of 22 s each. The new build is `0acd3a8e`. It lacks the last fix to riding, and has [a wait between batches that was later taken out](fewer-batches.md). The first four lack one machine of 75, whose results were not fetched.
The limit is the echo and a witness's append, whose mean was 3 to 4 ms. "Machines" is the p99 of the machine in the middle, at 90% and last.

| Build | Route | p50 | p99 | The echo's p50; p99 | Machines | Failed | Segments: by socket; the machines' count | Rode |
|---|---|---|---|---|---|---|---|---|
| New | Direct | 56.2 | 359 | 35; 78 | 140, 369, 1,315 | 1,957 | 3.2; 7.4 | 66% |
| New | Balancer | 745 | 4,837 | 51; 176 | 3,492, 7,229, 12,321 | 2.4 million | 4.0; 14.3 | 4% |
| 0.9.0 | Direct | 54.1 | 186 | 33; 55 | 106, 190, 402 | 0 | 3.3; 6.8 | 21% |
| 0.9.0 | Balancer | 1,520 | 10,019 | 55; 119 | 7,545, 12,968, 15,180 | 4.8 million | 5.3; 18.0 | 0% |
| New | Balancer, half the rate | 182 | 1,792 | 45; 197 | 1,048, 2,030, 7,729 | 144,000 | 6.0; 20.3 | 23% |
| New | Balancer | 743 | 3,949 | 53; 178 | 3,377, 5,415, 7,766 | 1.6 million | 3.8; 13.3 | 3% |

**A second direct run of the new build was lost.** The machines got its timetable 16 s late, and only nine took part. They had 40.4 and 115, and 97% rode.

Over 99% of the failures are requests that were under way when a client left a host after a second of silence. With the new build behind a balancer, 483 and 294 got `UNKNOWN`. With 0.9.0, 256 did, and 43,000 were never sent.
Seconds after each balancer's run, with its connections open and idle, a host's sockets sent **535 segments a second, against 4,300 in 0.9.0.** Half of the 535 go to the ledger's nine groups. The machines' count was 2,200 against 14,300.

| The mean wait of a commit | New, direct: the first 90% of machines | The last tenth | 0.9.0, direct | The last tenth | New, balancer: the first 90% | 0.9.0, balancer |
|---|---|---|---|---|---|---|
| Until it is sealed | 3.2 | 10.5 | 3.5 | 8.1 | 37 | 104 |
| Until the holders have it, which adds to the wait unless it rides | 16.6 | 40.6 | 8.9 | 18.5 | 192 | 444 |
| Until it is published | 49.2 | 64.7 | 41.4 | 49.0 | 65 | 65 |
| Of that, held by a witness, on all replicas | 8.9 | | 7.2 | | 5.2 | 7.1 |

| The machines' time, direct | Computing | In the kernel | Waiting for the disk | Idle | Stolen |
|---|---|---|---|---|---|
| New: hosts, the first 90% | 20% | 26% | 6% | 28% | 20% |
| The last tenth | 16% | 21% | 6% | 13% | 44% |
| Replicas | 13% | 36% | 10% | 20% | 22% |
| 0.9.0: hosts, the first 90% | 21% | 27% | 10% | 28% | 14% |
| The last tenth | 17% | 23% | 9% | 13% | 39% |
| Replicas | 11% | 34% | 11% | 22% | 21% |

**Why the last were last.** They were slower machines. With the new build the last five lost 1.8 to 4.9 cores, and their own echoes had a p99 of 77 to 500.
The new build's direct run had more stolen time, which may explain it. But it also had 198 links to the ledger on a machine against 36, so hosts were spreading on a path that lost almost nothing, and a replica took a quarter more packets. One pair of runs cannot part the two.

## One group, in turn with 0.9.0

These are all the runs, in their order, of 14 s each. The new build is `ac07ac98`, which has both later changes. Neighbours took 11 to 25% of the hosts' machines, leaving out the worst.

| Build | Route | p50 | p99 | The echo's p50; p99 | The middle machine's p99 | Failed | Rode | Segments by socket |
|---|---|---|---|---|---|---|---|---|
| 0.9.0 | Direct | 56.9 | 852 | 32; 104 | 354 | 745 | 42% | 3.1 |
| 0.9.0 | Balancer | 105 | 1,096 | 36; 183 | 877 | 21,655 | 16% | 4.8 |
| New | Direct | **42.7** | 1,248 | 32; 153 | 140 | 1,550 | 90% | 3.2 |
| New | Balancer | **71.6** | 1,438 | 34; 217 | 784 | 10,380 | 88% | 4.8 |
| 0.9.0 | Direct | 52.5 | 891 | 33; 151 | 93 | 5,351 | 17% | 3.2 |
| 0.9.0 | Balancer | 97.2 | 1,703 | 34; 219 | 933 | 23,977 | 26% | 4.9 |
| New | Direct | **40.1** | 152 | 32; 56 | 53 | 0 | 99% | 3.7 |
| New | Balancer | **68.2** | 367 | 34; 78 | 242 | 0 | 94% | 5.1 |
| 0.9.0 | Direct | 60.8 | 548 | 35; 99 | 124 | 58 | 12% | 3.0 |
| New | Direct | **41.2** | 369 | 32; 80 | 99 | 47 | 95% | 3.5 |

The median was lower in every pair. But the replicas lost less time in the new build's runs, 6 to 13% against 17 to 33%, which helped it by an unknown part. **The p99 follows the worst machine's echo in both builds, and no gain in it is shown.**

On quiet machines, `f8491c9e` had 37.8 and 58 direct, beside an echo of 31 and 37, and 97% rode. That meets the aims, but the next two runs had starved machines, and p99s of 122 and 129. Behind a balancer it had 60.8 and 134, and then 65.2 and 322.
On a third set, a third of whose machines were starved, `530af684` ran twice in turn with `f8491c9e`. Direct, they had 49 and 48 against 52 and 48 at the median, and 345 and 378 against 403 and 1,211 at the p99. Behind a balancer they had 170 and 113 against 138 and 117, and 1,309 and 694 against 1,530 and 1,990.

## Three hosts

Each cell has three runs of 12 s on a quiet machine, in turn. The new build is `bed99f96`, which still has the wait between batches. No request failed. The loss begins with the run, so those p99s include its first seconds.

| `scripts/bench` | 0.9.0: p50 | p99 | Rode | New: p50 | p99 | Rode |
|---|---|---|---|---|---|---|
| `peak` | 33.9 | 36.4, 36.3, 36.2 | 100% | 33.7 to 33.9 | 36.6, 36.7, 36.1 | 100% |
| `relayed` | 34.4 to 34.8 | 37.2, 37.5, 37.6 | 100% | 34.4 to 34.6 | 37.7, 37.6, 37.4 | 100% |
| `stalling-disks` | 33.8 to 34.0 | 36.7, 36.7, 36.7 | 100% | 33.8 to 33.9 | 36.5, 36.7, 36.6 | 100% |
| `loss-0.1` | 33.6 to 33.7 | 49, 43, 57 | 52% | 32.7 to 32.8 | 55, 48, 43 | 99% |
| `loss-1` | 38.6 to 38.9 | 144, 126, 103 | 8% | 34.9 to 35.0 | 63, 45, 53 | 5% |

At the peak a host takes 486 to 522 µs for 483 to 493, and about 150 MiB for 103. At 1% loss hosts take a fifth more processor time than 0.9.0's, replicas 45% more, and the path twice the bytes.

Other work was timed with `f8491c9e` and `54d4d535` in turn, in three short runs each. `bulk`, `rate`, `relayed-transfers` and `kill-connect` were no worse. These were, and none was traced to its commit:

| What | Before | After | The likely cause |
|---|---|---|---|
| A write's p99 with one copy, ms | 35.4, 34.9, 34.4 | 38.8, 39.0, 38.0 | The wait between batches, since taken out |
| `run-untar` of 10,000 files, s | 5.8, 5.8, 4.9 | 6.5, 6.4, 6.2 | [B3028's](bugs/B3028-a-time-went-back-after-a-kill.md) lookup for each closed file |
| S3 `PUT`s of 150 KB a second | 1,349, 1,273, 1,330 | 1,035, 1,151, 1,211 | Unknown. The runs lasted 1 s |
| A volume's overwrite of 4 KiB, µs | 122, 114, 107 | 123, 124, 127 | Unknown |
| A write past a new hole, µs | 149, 143, 137 | 192, 165, 159 | Unknown |

The final code, `2b430139`, then ran in turn with `f8491c9e`, in three runs each. It is no slower with one copy, but **it settles 2 s later when 1% loss begins.** That is probably [B3320's cost](bugs/B3320-late-processors-stopped-riding.md#cost), and was not traced.

| What | Before | The final code |
|---|---|---|
| A write's p99 with one copy | 35.3, 34.9, 34.2 | 35.4, 34.7, 34.6 |
| `loss-1`: p99 | 47, 45, 57 | 57, 58, 51 |
| Its worst second after the first | 36, 36, 36 | **65, 60, 57** |
| `loss-0.1`: p99 | 51, 44, 41 | 58, 40, 44 |
| `narrow`: p99 | 258, 315, 343 | 271, 445, 391 |
| `packets`, for a request: segments | 7.9, 8.0, 7.9 | 7.8, 7.9, 7.8 |
| System calls | 8.5, 8.8, 8.8 | 8.1, 8.0, 8.0 |
| Context switches | 1.8, 1.9, 1.9 | 1.5, 1.5, 1.4 |
| A host's µs | 263, 242, 265 | 252, 241, 243 |
| An idle host's system calls a second, just after that load | 4,551, 4,224, 4,110 | **5,416, 5,495, 5,615** |

## Wrong guesses

- **That the product sent 16 segments for a relayed request.** It sent 5 to 6, so there was far less to remove than the aim supposed.
- **That wake-ups were a third of a host's time.** Removing a quarter of them saved nothing that could be measured.
- **That a timetable could be set 20 s ahead.** Files took 36 s to reach 102 machines once. Put all the runs in one timetable.

## What stands in the way

| | What | The measurement | What to try |
|---|---|---|---|
| 1 | **One thread forwards each machine's packets** | Behind a balancer it took 82% of a core on one group, at 49,000 packets a second each way. On 300 hosts a machine got 35,000 to 41,000 through. Four hosts need 43,000 by the table's least, before any bare ACK | A real network, or two hosts on a machine. With a relay, only larger messages can fit, and those cost waiting. `keelbox connect` has no second hop |
| 2 | **Starved machines keep their tenants** | In one run, machines that lost under 0.4 cores had a p99 of 43 to 45, and those that lost 1.4, 1.6 and 3.2 had 61, 82 and 200 | Hand their tenants on (B3053), and time it with clients on other machines |
| 3 | **A host takes 590 µs for a write and its read** | A threefold burst then needs 2.1 cores, so any stolen time becomes a queue. [The profile is flat](wake-ups.md) | The guided build, which saves 12 to 17% at higher rates and was not timed here |
| 4 | **A witness holds a question for 3 to 9 ms** | That is the largest part of the median over the echo. Its append takes 2 to 4 ms on these disks | One sync in place of two |
| 5 | **A pause still passes for a lost packet** | Noisy machines had 54 to 300 links to the ledger, where 24 would do | [See the trials](late-processors.md#what-stands-in-the-way) |

Bursts at 10,000 writes a second and a lost packet to the ledger were not improved.
