# Quiet timings on the way to 0.6.0

All are from a virtual machine with 32 AMD EPYC cores that ran nothing else, with release builds. Other virtual machines shared its processor. Each cell has three runs in their order, in turn with the other build if there is one.
The loads were 4 to 10 s long, but for the full cell. Both builds ran under the newer `scripts/bench`.

## The main job, at `9727ebfc`

`scripts/bench peak small-hosts many-hosts set --seconds 10`. In the three runs, the machine waited 62, 19 and 74 core-seconds for its processor, of about 1,400 that it used. The second run is the quietest, and the best.

| | 0.5.0 | `9727ebfc` | Aim |
|---|---|---|---|
| `peak`: p50, ms | 33.8; 33.4; 34.0 | 33.2; 33.2; 33.0 | 33 |
| p99 | 36.5; 35.8; 37.2 | 35.7; 35.4; 35.2 | 35 |
| A host's µs | 905; 914; 796 | 508; 473; 463 | 400 |
| MiB | 82; 85; 83 | 92; 92; 92 | |
| `many-hosts`: p50 | 44.7; 39.5; 38.7 | 36.3; 34.6; 36.9 | |
| p99 | 87; 58; 52 | 45.4; 42.0; 45.8 | 40 |
| A host's µs | 658; 651; 622 | 572; 520; 556 | |
| `small-hosts`: p50 | 38.8; 37.5; 43.1 | 36.0; 35.3; 36.6 | |
| p99 | 64; 64; 78 | 58; 51; 78 | 40 |
| A host's µs | 261; 245; 249 | 229; 207; 225 | |
| Disk bytes for a byte | 14.5; 14.7; 14.1 | 17.0; 17.1; 16.9 | |
| `set`: thousands a second | 343; 395; 416 | **330; 337; 376** | No slower |
| p99 | 16; 15; 16 | **23; 25; 21** | |

`set` is slower in all three runs, and the cause is not known. At `01576056`, with loads of 5 s, it was level: 291, 356 and 357 beside 314, 301 and 356.

At that commit, `relayed` had a p50 of 33.6 to 33.7 and a p99 of 36.1 to 36.2 ms, for 662 to 699 µs. 0.5.0 had 34.2 to 35.3, 36.4 to 39.3, and 1,249 to 1,352.
`ledger-cargo`, with 72 stand-ins, took 1.05 to 1.09 cores of a replica and 1,450 to 1,470 B of its disk for an anchor with its commit. Its waits were 5.4 to 6.3 ms, with a p99 of 12 to 16.

## Commands beside Valkey, at `01576056`

`scripts/bench commands-at-peak command-rates script-rates bullmq hand-overs --against valkey --seconds 4`. Rates are thousands a second, with one copy and no delay. The aim is half of Valkey's.

| | Valkey | Keelbox |
|---|---|---|
| `SET` | 127; 127; 158 | 157; 140; 180 |
| `SET EX` | 115; 140; 158 | 47; 45; 61 |
| `HSET` | 140; 115; 158 | 70; 71; 91 |
| `RPUSH` | 179; 158; 180 | 85; 85; 126 |
| `LPOP` | 158; 180; 210 | 42; 44; 53 |
| `SADD` | 157; 158; 210 | 75; 85; 85 |
| `SPOP` | 79; 79; 106 | 30; 55; 42 |
| `ZADD` | 98; 98; 158 | 28; 32; 28 |
| `ZPOPMIN` | 126; 157; 208 | 61; 55; 53 |
| `XADD` | 127; 115; 158 | 98; 75; 85 |
| A script of one call | 104; 63; 78 | 45; 32; 39 |
| A script of ten | 45; 31; 45 | 10; 12; 14 |
| BullMQ | 2.0; 2.2; 2.4 | 3.0; 1.9; 2.9 |

A busy machine had put lists, sets and streams at 0.84 to 1.34 of Valkey's rate. That flattered Keelbox, and `LPOP` by three times.

With the ledger 30 ms away, BullMQ did 1,155, 1,158 and 1,415 jobs a second. At the peak `SET` took 33.0 to 33.3 ms, and no push, pop, `ZADD`, `XADD` or script of ten calls took over 0.3 more.
From a push to a blocked client's reply took 32.4 to 33.7 ms.

## A full cell, at `aa380c29`

`scripts/bench full-cell --host-size 10GB --seconds 600 --refill-seconds 20`. The cell had 13.6 million records, and each host about 14 GB of files, with a twentieth of that cached. The three hosts shared a disk with 79 GB free.

| p99 of a write, ms | Runs |
|---|---|
| Empty, for 60 s | 35.8; 35.8; 37.2 |
| Full, for 600 s beside the scrub | 36.1; 35.9; 36.0 |
| The first 20 s of one host's refill | 39.1; 38.3; 40.5 |

So size costs nothing, and a refill 2.5 to 3.3 ms over the same run's empty cell, where 3 is the aim. The refill took 55 s, at 260 MB/s, on the disk that the other two hosts and the ledger were syncing to.
A full host used 0.8 cores and 780 to 870 MiB, and read 14 MB a second from its drive.

## A million tenants, and a dead replica, at `9727ebfc`

| Case | Figure | Runs | Aim |
|---|---|---|---|
| `million-restart` | Every tenant is served, s | 2.73; 2.64; 2.69 | 4 |
| `million-ledger` | All are fenced, s | 4.16; 3.94; 4.19 | 10 |
| | `status`, s | 2.0; 1.76; 1.9 | 3 |
| | A replica's MiB | 677; 702; 685 | |
| `five-one-dead` | Failed requests, as each survivor restarts at the peak | 0; 0; 0 | 0 |
| | The longest write, ms | 41; 42; 42 | |
| `three-one-dead` | The longest outage, ms | 431; 442; 454 | 1,000 |
