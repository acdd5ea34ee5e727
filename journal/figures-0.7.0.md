# Quiet timings on the way to 0.7.0

A table is for commit `db679cc8` unless its heading names another, and 0.5.0 is `f171d34`. All were release builds, run in turn under the newer `scripts/bench`. The virtual machine had 32 AMD EPYC cores and ran nothing else,
but other virtual machines shared its processor. Each cell has three runs in their order. No answer was wrong.

The two later commits include `cf0fea10`, which changes when tenants fold their tails.

## The main job

The loads lasted 8 s, and `one-client`'s 5 s. In the three runs the machine waited 3, 7 and 2 core-seconds for its processor, of about 1,450 that it used. No case reported a failed request.

| Case | Figure | 0.5.0 | `db679cc8` | Aim |
|---|---|---|---|---|
| `one-client` | p50, ms | 32.6; 33.2; 33.0 | 32.0; 31.8; 32.1 | No slower |
| `peak` | p50 | 33.3; 33.7; 33.5 | 33.0; 33.0; 33.0 | 33 |
| | p99 | 35.4; 36.4; 35.9 | 35.4; 35.6; 35.3 | 35 |
| | A host's µs | 734; 798; 936 | 450; 481; 457 | 400 |
| | MiB | 81; 81; 83 | 88; 89; 87 | |
| | Disk bytes for a byte | 32.8; 31.5; 32.5 | 25.0; 25.2; 25.6 | |
| `many-hosts` | p50 | 39.1; 39.6; 38.9 | 34.6; 34.9; 34.5 | |
| | p99 | 64.1; 55.7; 53.3 | 46.5; 41.1; 40.0 | 40 |
| | The generator's lag, p99 | 5.0; 3.8; 3.2 | 2.6; 1.5; 1.3 | |
| | A host's µs | 675; 676; 649 | 538; 566; 523 | |
| | MiB | 82; 76; 77 | 90; 87; 88 | |
| | Disk bytes for a byte | 20.1; 20.5; 20.9 | 21.7; 21.7; 21.4 | |
| `small-hosts` | p50 | 36.6; 37.9; 37.6 | 34.6; 34.8; 34.6 | |
| | p99 | 49.0; 58.9; 53.9 | 42.2; 46.6; 42.0 | 40 |
| | A host's µs | 244; 250; 247 | 194; 211; 199 | |
| | MiB | 210; 211; 215 | 228; 223; 224 | |
| | Disk bytes for a byte | 15.2; 14.9; 14.9 | 17.3; 17.2; 17.3 | |

In these loads a host takes 4 to 14% more memory than in 0.5.0, and `small-hosts` writes about 15% more to disk.

| Case, with `db679cc8` alone | p50 | p99 | Aim for the p99 | A host's µs | MiB | Disk bytes for a byte |
|---|---|---|---|---|---|---|
| `relayed` | 33.6; 33.7; 33.7 | 36.2; 36.2; 36.6 | 1.5 over `peak` | 661; 688; 708 | 98; 100; 99 | 28.1; 28.0; 27.9 |
| `mix` | 33.3; 33.3; 33.3 | 36.6; 36.5; 36.5 | 1.5 over `peak` | 536; 561; 560 | 116; 118; 119 | 22.6; 22.7; 22.4 |
| `slow-disk` | 34.9; 35.1; 34.8 | 37.8; 37.4; 37.0 | 38 | 496; 504; 444 | 88; 88; 88 | 25.7; 25.5; 25.9 |

| `set`, with 3.2 million requests | Thousands a second | p99, ms | µs for each | MiB |
|---|---|---|---|---|
| 0.5.0 | 406; 371; 371 | 14.8; 14.9; 14.6 | 16.2; 18.0; 18.2 | 232; 217; 178 |
| `db679cc8` | 421; 394; 382 | 14.2; 17.1; 15.6 | 15.5; 16.2; 15.9 | 232; 188; 199 |
| Valkey 9.1 | 226; 195; 208 | 65.9; 78.8; 69.6 | 17.1; 20.0; 18.8 | 465; 466; 465 |

`set` has won back [the rate that it had lost](figures-0.6.0.md), though its p99 is above 0.5.0's in two runs. It is 1.8 to 2.0 times Valkey's rate, and the aim is 3.

## Sign-ups, programs and failures

In these three runs the machine waited 7, 14 and **344** core-seconds for its processor, of about 1,900. So some part of the third was noisy.

| Case | Figure | Runs | Aim |
|---|---|---|---|
| `sign-ups` | The API process's first, to the write, ms | 290; 324; 284 | 300 |
| | Alone, to the reply: median | 98; 100; 98 | |
| | Alone, to the write: median | 169; 173; 168 | 300 |
| | Alone, to the write: longest | 219; 214; 191 | 300 |
| | 128 at once: sign-ups a second | 602; 585; 628 | 200 |
| | Their median, ms | 184; 190; 182 | |
| | Their p99 | 272; 304; 282 | |
| | Processor time for one, ms: the API | 1.13; 1.26; 1.13 | |
| | The hosts | 6.23; 7.45; 6.29 | |
| | The ledger | 2.08; 2.28; 2.04 | |
| `early-increments --seconds 30` | Local Valkey with no sync, a second | 8,952; 7,182; 7,922 | |
| | At the owner | 3,154; 2,604; 3,139 | 2,000 |
| | Relayed | 1,735; 1,747; 1,822 | 2,000 |
| `early-rq --seconds 30` | Local Valkey with no sync, jobs a second | 55.1; 49.8; 59.6 | |
| | At the owner | 31.0; 31.0; 33.8 | Half |
| | Relayed | 27.4; 28.4; 32.4 | Half |
| `early-page --seconds 30` | On the bare disk: p50, ms | 5.8; 5.4; 4.8 | |
| | All in one run | 40.2; 40.1; 39.7 | |
| | Two instances, and the database apart | 46.5; 47.7; 45.3 | 10 more |
| `early-page-failover` | Pages are served again, s | 1.13; 1.00; 1.23 | 3 |
| `run-small-writes --seconds 30` | Overwrite 4 KiB: p50, µs | 110; 125; 106 | |
| | Append 4 KiB | 152; 149; 140 | |
| | Append 100 B | 113; 85; 83 | |
| | `pwritev` of 4 KiB | 185; 188; 162 | |
| | 4 KiB past a new hole | 156; 142; 138 | |
| `run-web --seconds 24` | One client, `DELETE` mode: p50, ms | 35.4; 35.0; 33.8 | |
| | p99 | 37.3; 36.4; 35.3 | 36 |
| | 200 clients, requests a second | 415; 434; 453 | |
| | One client, `WAL` mode: p50, ms | 34.2; 34.2; 33.8 | |
| | p99 | 36.1; 35.6; 36.0 | 36 |
| | 200 clients, requests a second | 1,594; 1,795; 1,449 | |
| `roll-ioredis` | The whole roll, s | 37.3; 37.2; 41.1 | |
| | A write's p50, ms | 35.1; 35.1; 39.0 | |
| | p99 | 92; 105; 110 | 40 |
| | The longest, with or without those through a stopping host | 251; 309; 277 | 250 |
| | Errors | 0; 0; 0 | 0 |
| | Requests cut off by a close, % | 0.024; 0.031; 0.027 | 0.01 |
| | The longest stop of a host, s | 2.13; 2.09; 2.47 | |
| | Of a replica | 0.08; 0.08; 0.08 | |
| | Copied for each host, MB | 1.28; 1.24; 1.53 | What it missed |
| | That in seconds of its cell's writes | 0.48; 0.47; 0.58 | |
| `million-killed` | Its tenants' longest outage, ms | 471; 477 | 500 |
| | Its idle tenants are all served, s | 3.97; 4.00 | |
| | The others' p99 in the worst second, ms: before | 44.3; 48.1 | 40 |
| | While it is away | 91; 85 | 40 |
| | After its return | 115; 63 | 40 |
| | Its own tenants', after its return | 120; 81 | |
| | Tenants not back after 40 s | 0; 0 | |
| | The others' failed requests | 0; 0 | 0 |
| | A host's peak MiB | 597; 602 | |

The third run of `million-killed` has no result. It was stopped after 122 s, when the time on the machine ran out. The other two took 132 and 134 s.

Twelve [later runs of it](tails-in-failures.md#on-a-quiet-machine) look for the cause of the others' tail.

## Commands and the ledger, at `9d5957e9`

The cases were `command-rates --seconds 7`, `script-rates --seconds 16` and `bullmq --seconds 4`, each `--against valkey`. The machine waited 3, 1 and 2 core-seconds for its processor, of about 1,300.
The build had [a switch for the brake](region-churn.md#what-the-brake-costs-a-flat-out-set), which was left on. Rates are thousands a second. The aim is half of Valkey's, and those that miss it are bold.

| | Valkey 9.1 | Keelbox | The median of the runs' ratios |
|---|---|---|---|
| `SET` | 159; 171; 159 | 148; 171; 170 | 1.00 |
| `SET EX` | 111; 148; 131 | 42; 60; 56 | **0.41** |
| `GET` of keys that expire | 316; 440; 441 | 276; 315; 367 | 0.83 |
| `SET` beside keys that expire | 124; 170; 170 | 106; 131; 131 | 0.77 |
| `HSET` | 131; 171; 171 | 82; 101; 106 | 0.62 |
| `HGET` | 277; 366; 366 | 246; 366; 314 | 0.89 |
| `RPUSH` | 148; 202; 171 | 101; 131; 124 | 0.69 |
| `LPOP` | 171; 222; 171 | 48; 66; 60 | **0.30** |
| `SADD` | 170; 222; 202 | 74; 101; 82 | **0.44** |
| `SPOP` | 80; 97; 97 | 32; 46; 37 | **0.40** |
| `ZADD` | 106; 131; 111 | 24; 28; 25 | **0.23** |
| `ZPOPMIN` | 185; 221; 202 | 70; 62; 62 | **0.31** |
| `XADD` | 131; 159; 171 | 106; 89; 93 | 0.56 |
| A script of one call | 115; 79; 105 | 41; 34; 35 | **0.36** |
| A script of ten | 47; 36; 44 | 13; 11; 11 | **0.27** |
| BullMQ | 2.6; 2.3; 2.5 | 3.5; 3.5; 3.5 | 1.39 |

The times come in steps of about a quarter of a second, which is up to a fifth of the quickest runs. With the ledger 30 ms away, BullMQ did 1,371, 1,302 and 1,392 jobs a second, and the aim is 1,200.

| `ledger ledger-rate --seconds 10`, with 72 stand-ins | Runs | Aim |
|---|---|---|
| At 90,000 bare anchors a second: p50, ms | 3.6; 3.8; 3.4 | |
| p99 | 6.6; 7.2; 6.5 | |
| The busiest replica's cores | 0.92; 0.94; 0.91 | 0.8 |
| A replica's disk bytes for an anchor | 413; 407; 413 | 450 |
| Its peak MiB | 226; 243; 243 | |
| Flat out, thousands a second | 668; 677; 657 | 500 |

## The main job for 60 s, at `97d87e76`

The aims are for the worst of three runs of 60 s. Each of these five cases ran on 0.5.0 and then on this build, which generated both loads. **The second and third rounds were noisy.**
"Stolen" is the core-seconds that other virtual machines took during each pair of runs, by `/proc/stat`. It was not recorded for each build apart. No request failed.

| Case | Figure | 0.5.0 | `97d87e76` | Aim |
|---|---|---|---|---|
| `lifetimes`, with 0; 1; 200 stolen | p50, ms | 33.4; 33.8; 36.0 | 33.2; 33.0; 34.5 | 33 |
| | p99 | 36.7; 37.3; 70.6 | 35.7; 35.2; 41.7 | 35 |
| | The generator's lag, p99 | 0.3; 0.3; 2.6 | 0.4; 0.4; 1.2 | |
| | A host's µs | 959; 992; 840 | 533; 484; 644 | 400 |
| | MiB | 161; 163; 161 | 172; 171; 172 | |
| | Disk bytes for a byte | 31.6; 30.8; 25.8 | 24.8; 24.8; 23.8 | |
| `relayed`, with 1; 21; 130 stolen | p50 | 34.4; 34.6; 35.1 | 33.7; 34.0; 34.9 | |
| | p99 | 37.5; 37.8; 45.9 | 36.4; **45.6; 55.9** | 1.5 over `lifetimes` |
| | The generator's lag, p99 | 0.3; 0.4; 0.6 | 0.4; 0.8; 2.1 | |
| | A host's µs | 1,266; 1,291; 1,338 | 691; 735; 866 | |
| | MiB | 169; 165; 171 | 177; 185; 180 | |
| | Disk bytes for a byte | 30.9; 30.9; 29.1 | 24.6; 24.7; 23.8 | |
| `many-hosts`, with 51; 634; 502 stolen | p50 | 38.4; 47.5; 51.4 | 35.8; 36.8; 37.0 | |
| | p99 | 174; 236; 119 | **213**; 135; 56 | 40 |
| | The generator's lag, p99 | 2.8; 19.6; 6.4 | 1.9; 12.2; 3.0 | |
| | A host's µs | 685; 625; 609 | 581; 543; 566 | |
| | MiB | 153; 150; 154 | 159; 164; 160 | |
| | Disk bytes for a byte | 18.3; 16.4; 16.1 | 19.2; 18.5; 19.1 | |
| `small-hosts`, with 1; 151; 429 stolen | p50 | 37.3; 40.8; 53.7 | 34.9; 36.2; 40.9 | |
| | p99 | 61.7; 212; 178 | 53.8; 122; 169 | 40 |
| | The generator's lag, p99 | 0.2; 1.6; 4.9 | 0.2; 1.2; 2.2 | |
| | A host's µs | 242; 249; 239 | 214; 237; 242 | |
| | MiB | 442; 448; 451 | 469; 472; 474 | |
| | Disk bytes for a byte | 15.5; 14.7; 13.6 | 18.0; 17.6; 17.1 | |
| `stalling-disks`, with 1; 22; 52 stolen | p50 | 33.5; 34.3; 34.1 | 33.1; 33.1; 33.6 | |
| | p99 | 37.4; 46.8; 39.2 | 35.3; 36.4; **48.8** | 38 |
| | p99.9 | 52.8; 58.3; 47.1 | 36.9; 38.5; **60.8** | |
| | The generator's lag, p99 | 0.3; 0.7; 0.4 | 0.4; 0.5; 1.4 | |
| | A host's µs | 888; 964; 907 | 508; 521; 603 | |
| | MiB | 167; 164; 170 | 173; 170; 178 | |
| | Disk bytes for a byte | 31.2; 28.1; 29.6 | 24.8; 25.0; 24.5 | |

**By its worst run, each of the five misses its aim.** Tails that are longer than 0.5.0's are bold. In those of `relayed` and `stalling-disks` the generator lagged more too, which suggests noise but does not prove it.
In the undisturbed round, stalls cost this build nothing, and relaying cost 0.7 ms.

Two results are much worse than with loads of 8 s. `small-hosts` had 54 ms when undisturbed, where it had 42 to 47. `many-hosts` had 213 ms in its least disturbed run, with little lag, where it had 40 to 47.
0.5.0 grew in the same way. [Later runs](#eighteen-hosts-with-and-without-their-shared-disk) did not repeat the 213.

| Case, with `97d87e76` alone | p50 | p99 | Aim for the p99 | A host's µs | MiB | Disk bytes for a byte |
|---|---|---|---|---|---|---|
| `mix` | 33.3; 33.3; 33.2 | 36.2; 36.2; 36.3 | 1.5 over `lifetimes` | 553; 543; 543 | 218; 217; 216 | 20.4; 20.2; 20.4 |
| `slow-disk`, which has no lifetimes | 34.8; 34.8 | 36.9; 36.8 | 38 | 440; 437 | 158; 157 | 22.6; 22.6 |
| `one-client`, for 5 s | 31.9; 32.1 | | | | | |

At most 1 core-second was stolen from each of these. The time on the machine ran out before the third run of the last two.

| `set`, with 12 million requests and 0; 0; 31 stolen | Thousands a second | p99, ms | µs for each | MiB |
|---|---|---|---|---|
| `97d87e76` | 364; 367; 283 | 43; 44; 59 | 17.0; 17.1; 19.7 | 372; 369; 383 |
| Valkey 9.1 | 218; 207; 165 | 65; 66; 89 | 17.8; 18.7; 23.4 | 492; 495; 483 |

That is 1.7 to 1.8 times Valkey's rate, and the aim is 3. At this length `set` is slower than in 0.5.0, [because of the brake](region-churn.md#what-the-brake-costs-a-flat-out-set).

## Eighteen hosts, with and without their shared disk

Was the 213 ms caused by the folds of a longer load, or by the one disk that all 21 nodes share? `many-hosts --seconds 60` ran in turn on the disk and with `--dir /dev/shm`, at `dca7af00`. At most 3 core-seconds were stolen from a run, and no request failed.

| | p50, ms | p99 | The worst second's p99 |
|---|---|---|---|
| One disk | 34.5; 34.6; 34.5 | 43.3; 42.4; 41.7 | 80; 74; 82 |
| In memory | 33.1; 33.0; 33.0 | 36.2; 35.8; 35.9 | 38; 37; 39 |

**The disk is why this case misses 40 ms.** Without it, 18 hosts are as quick as three, and no second shows the folds. With it, the worst seconds were the 60th, the 10th and the 37th, so they follow no timetable of ours.
The 213 was probably a longer stall of that disk, but that run kept no timeline.
