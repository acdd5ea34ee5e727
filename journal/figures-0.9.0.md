# Figures of 0.9.0

Release builds, without a profile, ran on one virtual machine with 32 AMD EPYC cores. Each case ran three times, in turn with the other build where there was one. The newer build had the script and made the load.
Unless a section says otherwise, the ledger was 30 ms away on loopback, and all nodes shared the machine's disk. Each list of three is in the order of the runs, and waits are in ms.

**Most runs were shorter than the 60 s that the aims ask for.** Where two fleets ran at once, each had 16 cores of its own, but they shared the disk.
`317fbc93` is `2f6176a0` with the change that became `81d0522e`. Neither it nor `e22238a4` has the fixes for B2220, B2221 and B2460.

## The final code, beside 0.8.0

`da3a8fb7` and `fb618e9c` ran in turn. `ledger-disks`, with only its volume of 0.9 ms, and then `loss-1`, in memory, had one half of the machine. `peak`, `relayed` and `connect`, which 0.8.0 lacks, had the other. `host-lost` then ran alone, with 5 GB.

**Other virtual machines disturbed every run of the final code, and 0.8.0 less often, so small differences here say nothing.** The final code [ran again alone](#the-final-code-again). These are the seconds of processor time that they took:

| | 0.8.0 | Final |
|---|---|---|
| From the first five cases, in about 81 s | 2, 1, 27 | 140, 339, 41 |
| From `host-lost`, in about 140 s | 1, 707, 2 | 18, 247, 52 |

| Case | Seconds | p50 of 0.8.0 | Final | p99 of 0.8.0 | Final | Aim |
|---|---|---|---|---|---|---|
| `loss-1` | 30 | 575, 423, 435 | 34.5, 34.1, 33.4 | 4,219, 4,047, 4,147 | 45.9, 143, 45.6 | 42, missed in all three |
| `ledger-disks`, 0.9 ms | 30 | 41.1, 41.0, 41.4 | 36.5, 38.7, 36.0 | 45.3, 45.2, 46.0 | 40.0, 50.7, 38.4 | 40, missed in one |
| `peak` | 20 | 33.7, 33.9, 33.9 | 34.1, 35.6, 33.7 | 36.3, 36.4, 36.7 | 36.9, 44.3, 36.2 | 34.5, missed in all three |
| `relayed` | 20 | 34.3, 34.3, 35.4 | 35.4, 41.9, 34.8 | 37.3, 37.1, 54.0 | 40.8, 227, 38.1 | |
| `connect` | 20 | | 38.0, 37.4, 35.8 | | 49.1, 51.1, 41.6 | |
| `host-lost`, before | 15 | 34.4, 39.0, 34.4 | 34.5, 35.4, 35.2 | 38.4, 292, 38.5 | 38.0, 146, 38.8 | 45, missed in one |
| A host is dead | 15 | 34.4, 96.3, 34.8 | 34.4, 35.2, 35.0 | 46.9, 858, 39.5 | 38.2, 39.6, 39.1 | 80, met |
| It is refilled | 30 | Not finished | 35.1, 35.5, 35.3 | Not finished | 39.8, 40.5, 39.7 | 60 and no failure, met |

No request failed on the final code. `host-lost` was ended after 140 s, which was before 0.8.0 had reported its refill, and before the second run of the final code had given the refill's rate. The other two had 101 and 100 MB/s.

| Figure | 0.8.0 | Final | Aim |
|---|---|---|---|
| `loss-1`: failed requests | 3,276, 6,185, 4,518 | 0, 0, 0 | 0, met |
| Its fences | 92, 143, 105 | 0, 0, 0 | 0, met |
| Its longest write | 10,789, 10,052, 10,985 | 108, 364, 112 | |
| Its p99 afterwards | 278, 276, 509 | 39.8, 45.6, 37.0 | |
| `ledger-disks`: a replica's disk writes a second | 1,640, 1,641, 1,611 | 1,729, 1,428, 1,785 | |
| `peak`: µs a write | 486, 494, 505 | 491, 633, 470 | 500, missed in one |
| `relayed`: µs a write | 702, 710, 817 | 770, 949, 733 | |
| `connect`: µs a write | | 795, 864, 766 | |
| A host's boot after `peak` | 370, 350, 360 | 550, 680, 460 | 5% more, missed |
| After `relayed` | 350, 330, 360 | 620, 750, 650 | The same |
| `host-lost`: a host's disk reads a second, before | 1,390, 1,300, 1,407 | 970, 978, 1,001 | 1,200, met |
| While a host is dead | 1,454, 1,745, 1,765 | 1,523, 1,454, 1,467 | |
| In the refill | | 2,109, 2,210, 2,131 | |
| Its disk writes a second, before | 488, 400, 442 | 300, 317, 282 | |
| While a host is dead | 483, 350, 458 | 243, 251, 249 | |
| In the refill | | 363, 359, 347 | |

- **`loss-1` had [35.7 to 37.2](links-that-stayed-paced.md) in quiet runs of 60 s on an earlier build.** The disturbance is the likely cause of 46, since `b99d444c` had 36 to 37 at both 0.1% and 3%, below. The shorter run also gives the first second more weight. The second series, below, had 36.3 to 37.8.
- **One host's boot is slower than in 0.8.0,** by about 0.1 s in the best run. That is not only the disturbance: in quiet runs after `connect`, below, it took 420 to 450 ms before keys for holders, and 440 to 500 with them. It has not been traced.
- At this size and length, 0.8.0 also bore the full cell and the dead host when the machine was quiet. What these runs show there is that the final code reads and writes less.

### The final code again

The first five cases ran three more times at `cf2edc41`, which has the same product, in the same halves of the machine. `loss-1` now ran for 60 s, and the three on the other half for 25. 0.8.0 and `host-lost` did not run.
Other virtual machines took 32, 6 and 1 s of processor time from these rounds of 111 s. These are all the runs that were made.

| Case | p50 | p99 | µs a write | A host's boot | Aim |
|---|---|---|---|---|---|
| `loss-1` | 32.8, 32.5, 32.3 | 37.8, 36.5, 36.3 | | | 42, met |
| `ledger-disks`, 0.9 ms | 36.0, 36.3, 35.8 | 38.3, 38.8, 38.0 | | | 40, met in runs of 30 s |
| `peak` | 33.7, 34.0, 33.6 | 36.0, 36.8, 35.8 | 459, 496, 439 | 580, 620, 540 | 34.5, missed |
| `relayed` | 34.4, 34.6, 34.0 | 37.3, 37.8, 36.8 | 664, 696, 619 | 720, 600, 550 | |
| `connect` | 35.3, 34.5, 34.3 | 40.5, 37.7, 37.1 | 706, 644, 601 | 780, 660, 560 | |

In `loss-1` no request failed and no tenant was fenced. Its worst second after the first had a p99 of 52, 73 and 63, and its longest writes took 105, 101 and 125. At most 1% of its commits rode.
A host's boot is still well over 0.8.0's 330 to 370, though that followed loads of 20 s.

## What the last features cost

This asked whether keys for holders, rekeying, previews, overdue turns and the last changes to riding had slowed anything. `a61c89e8` has none of them, and `b99d444c` has all.
The small hosts ran alone, and the rest two at once. Only `connect` and `kill-connect` used the disk. Other virtual machines took under 1 s from each round of 84 s.

| Case | Figure | `a61c89e8` | `b99d444c` |
|---|---|---|---|
| `loss-0`, 10 s | p50 | 32.7, 32.6, 32.7 | 32.6, 32.6, 32.7 |
| | p99 | 35.1, 35.3, 35.2 | 35.1, 35.1, 35.1 |
| `narrow` | p50 | 38.0, 38.0, 38.1 | 37.3, 37.5, 36.9 |
| | p99 | 348, 340, 340 | 347, 365, 269 |
| | The worst later second | 96, 112, 117 | 83, 218, 73 |
| | p99 afterwards | 36.1, 36.0, 94.5 | 36.3, 36.0, 35.9 |
| `small-hosts`, 10,000 for 10 s | p50 | 33.8, 33.9, 33.8 | 33.9, 33.9, 33.9 |
| | p99 | 39.1, 39.6, 39.0 | 40.3, 39.6, 38.4 |
| | µs a write | 187, 197, 189 | 194, 194, 198 |
| | A host's boot | 800, 760, 760 | 810, 810, 790 |
| `small-hosts-relayed`, the same | p50 | 34.8, 35.1, 35.0 | 35.3, 35.0, 35.1 |
| | p99 | 44.4, 43.6, 41.8 | 44.2, 43.2, 43.5 |
| | µs a write | 229, 245, 249 | **274, 259, 257** |
| | A host's boot | 710, 880, 840 | 800, 850, 860 |
| `connect`, 15 s | p50 | 34.4, 34.5, 34.3 | 34.4, 34.4, 34.5 |
| | p99 | 37.2, 37.4, 37.0 | 37.1, 37.4, 37.0 |
| | µs a write | 596, 628, 608 | 622, 636, 619 |
| | A host's boot | 450, 440, 420 | 500, 450, 440 |
| `kill-connect` | The longest write | 324, 422, 455 | 382, 459, 413 |
| | Errors, all `FENCED` | 9, 7, 10 | **0, 0, 0** |
| `faults host-killed-relayed` | The outage | 240, 226, 231 | 250, 220, 231 |
| | Requests that were cut off or got `UNKNOWN` | 45, 39, 57 | 48, 55, 46 |
| `faults all-restart` | The outage | 2,291, 2,154, 2,291 | 1,860, 2,458, 2,178 |
| | Failed requests | 545, 492, 543 | 460, 667, 541 |

No request failed in the cases with no kill. In `host-killed-relayed` some clients are connected to the host that dies, and the case does not count them apart.

The keys may slow a write's wait, a failover and a restart by 5%. By the medians, a write's wait and a failover are within 1%, and a whole fleet's restart is no slower. One host's boot is 2%, 2% and 7% slower in its three cases, whose runs overlap.
**A relayed write takes 6% more processor time,** and those runs do not overlap. [Previews](previews.md) are the likely cause, but no build between the two was timed.

## Lossy paths, heavy loads, floods and reloads, with those features

These are of `b99d444c`. `loss-0.1` ran beside `loss-3`, and `upgrade-reload` beside `jitter` and then `loss-0`. The rest ran alone. Only the reloads and floods used the disk.
Other virtual machines took **38 s from the second run of `loss-busy`**, 7 to 10 s from each round with the reloads, and at most 4.5 s from any other. Only the floods had failed requests, and no lossy path caused a fence.

| Case | Seconds | p50 | p99 | Aim | The worst later second | p99 afterwards | Riders, % |
|---|---|---|---|---|---|---|---|
| `loss-0` | 30 | 32.8, 32.9, 32.8 | 36.0, 36.2, 35.5 | 35, missed | 39, 40, 39 | 36.1, 36.5, 35.2 | 100 |
| `loss-0.1` | 60 | 32.7, 32.7, 32.7 | 36.4, 37.1, 36.5 | 37, missed by 0.1 | 64, 62, 50 | 35.1, 35.1, 35.0 | 99 |
| `loss-3` | 60 | 32.4, 32.4, 32.4 | 36.2, 36.6, 36.4 | 50, met | 38, 61, 59 | 35.8, 35.5, 35.8 | 0 |
| `jitter` | 20 | 44.6, 44.2, 44.4 | 57.2, 55.4, 55.8 | | 72, 58, 61 | 36.6, 36.7, 36.4 | 46, 51, 48 |
| `loss-0-busy` | 10 | 34.1, 34.2, 34.0 | 39.5, 40.5, 39.1 | | 41, 43, 41 | 37.9, 38.7, 37.6 | 100 |
| `loss-busy` | 20 | 34.4, 35.2, 34.4 | 57.4, 46.8, 51.6 | 45, missed | 103, 69, 69 | 40.0, 40.1, 41.5 | 57, 59, 58 |

`loss-0-busy` had [59 and 67 in the trials](ready-links.md#what-stands-in-the-way), where riding did worse than not riding. That does not show here, though no run without riding was made beside these.

| At 15,000 writes a second, for 20 s | p50 | p99 | Aim | µs a write | Aim |
|---|---|---|---|---|---|
| `small-hosts` | 34.1, 34.0, 33.9 | 65.3, 48.1, 42.4 | 39, missed | 179, 181, 166 | 120, missed |
| `small-hosts-relayed` | 36.3, 37.9, 36.7 | 140, 185, 150 | 41, missed | 215, 228, 225 | 155, missed |

So the p99 of [42 to 43](the-tail-at-15000.md) came back in only one run of three, the one in which a write cost least.

| Case | Figure | Runs | Aim |
|---|---|---|---|
| `upgrade-reload` | p50 | 34.8, 34.7, 34.6 | |
| | p99 | 46.6, 40.3, 41.2 | 40, missed |
| | The longest write | 295, 230, 289 | 250, missed |
| | Errors and closes | 0, 0, 0 | Met |
| `flooded`, 10 s | Thousands acknowledged a second | 168, 148, 164 | |
| | p50 | 768, 742, 611 | |
| | The longest wait, s | 8.2, 8.0, 7.8 | |
| | The backlog, s | 1.0, 1.0, 0.8 | 2, met |
| | Thousands of `TRYAGAIN` | 2,478, 2,607, 2,681 | |
| | `UNKNOWN` | 0, 0, 0 | 0, met |
| `flooded-pipelines`, 10 s | The longest silence, s | 2.9, 2.8, 3.0 | 5, met |
| | `UNKNOWN` | **7,787, 10,399, 8,937** | 0, missed |

The sections from here on are of builds from before those features.

## The main job, beside 0.8.0

This asked whether the new counters, refusal by age, the line for a busy tenant's writes, the witness's hash and the trace had slowed small writes. The builds were `da3a8fb7` and `e22238a4`. No request failed in either.

The small hosts ran alone for 15 s, with their disks in memory. The rest ran for 20 s, with `peak` beside `relayed` and `overload` beside `short-floods`.
Other virtual machines took 26 s of processor time from the first round of those four, and at most 1.2 s from any other.

| Case | p99 of 0.8.0 | p99 now | Aim | p50 now | µs a write in 0.8.0 | µs now | Aim |
|---|---|---|---|---|---|---|---|
| `peak` | 40.0, 36.6, 36.8 | 40.9, 36.8, 36.8 | 34.5, missed | 35.0, 34.2, 34.0 | 482, 450, 465 | 484, 446, 417 | 500, met |
| `relayed` | 41.2, 37.9, 38.0 | 43.0, 38.0, 37.7 | | 35.8, 34.8, 34.5 | 759, 705, 741 | 713, 644, 604 | |
| `small-hosts`, 10,000 | 41.0, 44.2, 41.8 | 38.8, 39.1, 38.3 | 39, missed by 0.1 | 33.7, 33.8, 33.6 | 186, 199, 195 | 182, 191, 174 | 155, missed |
| `small-hosts`, 15,000 | 103, 107, 89.7 | 51.0, 82.0, 47.6 | 39, missed | 33.8, 34.0, 33.9 | 169, 164, 160 | 163, 184, 161 | 120, missed |
| `small-hosts-relayed`, 10,000 | 73.7, 132, 69.0 | 42.2, 42.7, 41.2 | 40, missed | 34.8, 35.0, 34.8 | 283, 303, 266 | 232, 251, 232 | 190, missed |
| `overload`, the quiet tenants | 75.5, 73.5, 77.3 | 72.8, 86.7, 69.1 | | 46.4, 45.6, 47.1 | | | |
| `short-floods`, the quiet tenants | 51.4, 57.2, 59.1 | 56.9, 68.0, 62.0 | | 38.5, 39.2, 40.4 | | | |
| `short-floods`, the others | 78.1, 88.4, 94.7 | 62.2, 108, 68.8 | | 44.4, 47.3, 46.8 | | | |

Three results are worse, and none has been traced:

- At 15,000 writes a second, [`584d25d2` had a p99 of 45 to 46](small-writes-beside-0.8.0.md). Its runs lasted 6 s, so the longer run may be the cause.
- In `overload`, the loud tenants got 916,000, 967,000 and 941,000 writes a second. In 0.8.0 they got 1,071,000, 1,118,000 and 1,110,000, so about 15% is lost.
- In `short-floods`, the quiet tenants' p99 was 3 to 11 ms higher than in 0.8.0 in each round.

No build between the two ran the last two cases, so their cause may be older than those five changes.

## Riding with a majority

`7346723a` is a draft of the fixes for B2220 and B2221, on top of `e22238a4`. The two ran in turn over [real TCP](../docs/internals/bench.md#a-wide-area-path), two fleets at once, with their disks in memory. No request failed, and no tenant was fenced.

| Case | Seconds | p99 before | After | Worst later second, before | After | Riders before, % | After |
|---|---|---|---|---|---|---|---|
| `loss-0` | 12 | 35.6, 35.6, 35.9 | 35.7, 35.5, 35.6 | 39, 36, 38 | 37, 37, 37 | 100 | 100 |
| `loss-0.1` | 12 | 48.1, 53.1, 47.7 | 54.3, 45.6, 52.0 | 63, 77, 79 | 70, 48, 83 | 91, 81, 78 | 81, 92, 86 |
| `loss-1` | 12 | 53.2, 57.9, 47.6 | 48.7, 51.9, 49.0 | 55, 65, 36 | 37, 59, 45 | 5, 4, 3 | 5, 4, 4 |
| `narrow` | 5 | 304, 299, 389 | 263, 312, 330 | 123, 85, 126 | 93, 99, 112 | 10, 8, 7 | 12, 10, 11 |
| `loss-busy` | 8 | 80.7, 80.6, 77.2 | 90.7, 84.6, 78.2 | 94, 93, 84 | 96, 89, 95 | 16, 7, 10 | 12, 10, 14 |

On a quiet machine, the change shows no clear gain or loss. In runs this short the beginning of the loss sets the p99, and `loss-busy` had only half the machine. So these do not replace [the longer runs](links-that-stayed-paced.md).

## Failovers and upgrades

The first three cases are of `e22238a4`, and the last two of `317fbc93`, which holds a stopping host's replies for a whole second again. Each ran beside another fleet, and an upgrade lasts 76 s. 0.8.0 was not run.
Other virtual machines took 6, 63 and 2 s from the rounds of the first three, so **their second runs were starved**. They took under 4 s from the others.

| Case | p50 | p99 | Longest write | Errors | Aim |
|---|---|---|---|---|---|
| `connect`, 20 s | 35.0, 37.3, 35.2 | 39.2, 50.8, 41.1 | | 0 | |
| `kill-connect` | | | 356, 397, 360 | 5, 16 and 17 `FENCED` | 250 and no error: both missed |
| `upgrade-reload` | 34.8, 35.4, 34.8 | 49.6, 53.4, 42.5 | 292, 302, 273 | 0, and no close | No error or close: met. 40 and 250: missed |
| `roll-connect` | 35.6, 35.4, 35.3 | 45.8, 45.8, 45.7 | 211, 221, 191 | 0, and no close | No error or close, and 250: met. 40: missed |
| `upgrade-restart` | 35.5, 35.4, 35.2 | 344, 328, 348 | 1,267, 1,546, 1,329 | 0, but 0.028, 0.023 and 0.028% were cut off | 1,700: met. 100: missed |

The `FENCED` errors are probably [the long reads with a write behind them](connect.md), but the case does not say which requests got them. A host took 608, 725 and 620 µs for a write in `connect`.
The slowest host took 16 s to stop in `upgrade-restart`, and 1.4 to 1.5 s in `roll-connect`.

## Floods

`flooded` ran alone for 10 s, in turn with 0.8.0.

| | 0.8.0 | `317fbc93` | Aim |
|---|---|---|---|
| The backlog after the flood, s | 3.3, 3.7, 3.4 | 1.1, 1.1, 0.9 | 2, met |
| `UNKNOWN` | 0, 0, 0 | 4, 25, 6 | 0, missed |
| p50 | 2,882, 2,779, 2,578 | 672, 737, 744 | |
| The longest wait, s | 11.8, 11.1, 11.0 | 7.9, 8.2, 7.3 | |
| Thousands acknowledged a second | 232, 238, 248 | 142, 130, 162 | |
| Thousands of `TRYAGAIN` | 82, 2, 15 | 2,453, 2,526, 2,324 | |

**The backlog ends sooner, but about 40% fewer writes get through, and a few get `UNKNOWN` where none did in 0.8.0.** Neither has been traced.

`overload` and `short-floods` ran again with that build, side by side for 20 s, and no quiet request failed. In `overload` the quiet p99 was 66.2, 65.6 and 79.2, and the loud tenants got 897,000, 861,000 and 902,000 writes a second.
In `short-floods` the quiet p99 was 62.5, 59.8 and 72.8.

## A full cell loses a host

`host-lost` ran alone with `317fbc93`, 5 GB and loads of 20 s. Other virtual machines took at most 1.5 s from a round.

| | p50 | p99 | Failed requests | Aim |
|---|---|---|---|---|
| The peak | 34.2, 34.3, 34.1 | 37.4, 37.6, 37.4 | 0 | 45, met |
| A host is dead | 34.3, 34.4, 34.2 | 38.0, 38.1, 37.8 | 0 | |
| It is refilled, at 89 to 95 MB/s | 34.9, 35.0, 34.8 | 39.1, 39.3, **100** | 0, 0, **4** | 60, missed in one run |

That run's tail and its failures have not been traced, and the case does not print which errors they were.

## Beside Valkey

`317fbc93` and Valkey 9.1 ran in turn with `--seconds 5`, which is 400,000 requests for a command, 100,000 for a script and 2 million for `set`. **There were only two runs,** since the third was cut short for time.
The rates fall on steps of a quarter of a second, so the quickest may be off by a quarter. They are in thousands a second.

| | Valkey | Keelbox |
|---|---|---|
| `SET` | 176, 158 | 143, 158 |
| `SET EX` | 144, 144 | 55, 64 |
| `GET` of keys that expire | 392, 388 | 224, 313 |
| `SET` beside keys that expire | 132, 158 | 113, 113 |
| `HSET` | 144, 158 | 106, 113 |
| `HGET` | 314, 315 | 225, 314 |
| `RPUSH` | 198, 197 | 122, 132 |
| `LPOP` | 225, 225 | 79, 93 |
| `SADD` | 197, 225 | 122, 132 |
| `SPOP` | 99, 93 | 45, 53 |
| `ZADD` | 144, 143 | 36, 36 |
| `ZPOPMIN` | 158, 198 | 106, 99 |
| `XADD` | 158, 158 | 113, 113 |
| A script of one call | 98, 65 | 78, 56 |
| A script of ten calls | 40, 30 | 18, 13 |
| `set` | 197, 158 | 356, 356 |

Both aims are missed. The worst command should reach 0.7 of Valkey's rate, and `ZADD` has 0.25. `set` should reach three times, and has 1.8 to 2.2.
Its p99 was 16 ms, and Valkey's 74 and 94. So short a run overwrites little, so the manual keeps the longer one.

## Figures that the manual has dropped

`one-client`, `slow-disk`, `lifetimes`, `stalling-disks`, `many-hosts` and `roll-ioredis` were [last run on the way to 0.7.0](figures-0.7.0.md). Newer cases ask the same questions.

These shares of the commits rode in [the long runs on lossy paths](links-that-stayed-paced.md). In `narrow`, the worst second after the first had a p99 of 82 to 137 ms.

| `loss-0` | `loss-0.1` | `loss-1` | `loss-3` | `loss-bursts` | `loss-one-down` | `loss-busy` | `narrow` |
|---|---|---|---|---|---|---|---|
| 100% | 82 to 83% | 1% | 0% | 24 to 32% | 58 to 59% | 18 to 28% | 6 to 10% |

An anchor keeps about 105 B on each replica, and a busy tenant adds 210 B a second. By arithmetic, an hour's retention for 300 hosts at the peak comes to about 170 GB for each copy.
