# The figures of release 0.3.0

These were the manual's four pages on performance. They mix machines, builds and targets, so the manual now has [one page](../docs/performance.md) for
one build. They are kept as they were, since many of their cases have not been timed again. Their commands are now cases of
[`scripts/bench`](../docs/internals/bench.md#the-cases), and `ledger-bench` is gone.

## Performance on one machine

A write's floor is one round trip to the ledger, 30 ms here. Other pages have [the other interfaces](figures-0.3.0.md),
[large tenants](figures-0.3.0.md), [programs on a volume](#programs-on-a-volume) and [the whole fleet](figures-0.3.0.md).

```sh
scripts/bench all                 # every case, with 60 s of load each
scripts/bench peak --seconds 10   # one case, as it was run for this page
```

It needs Linux, Python 3.11, a C compiler and `make`. The case `rate-mirrored` needs more than 24 cores.

### Method

The machines are idle 32-core AMD EPYC virtual machines of family 25, with one virtual disk. **All hosts and all three ledger replicas
share that disk.** Other pages also use a machine of family 26, which has a faster processor.

The load is [`keelbox bench`](../docs/internals/bench.md): Poisson arrivals with threefold bursts, Zipf over tenants and keys, values of 16 B to
4 KiB, and every answer checked. About 15% of the writes come in the bursts. No answer was wrong and no request failed.

**The runs were short:** 10 s of load after 2 s of warm-up, on nearly empty tenants. The targets are for 60 s, and a longer run does more
background work. Waits are in ms. A figure is the median of three runs, with their range. A target is met only if the worst run meets it.
[The journal](write-speed.md#witnesses-and-cells-in-turn-with-both-releases) lists every run with its commit, and the earlier releases' runs.

### Waits

Each host has 133 tenants. There are three hosts and three copies, except in the last two rows. **Every target here is missed.**

| Case | Writes/s on each host | p50 | p99 | p99.9 | Target p99 |
|---|---|---|---|---|---|
| `peak` | 1,200, and as many reads | 34.4 | 37.9 (37.5 to 38.2) | 39.3 | 34.5 |
| The reads of `peak` | | 32.9 | 36.3 (36.2 to 36.7) | 37.9 | 34.5 |
| `slow-disk`: `peak` with every host's and replica's sync slowed to 2 ms | 1,200, and as many reads | 39.0 | 43.4 (43.2 to 44.3) | 46.2 | 38 |
| `hosts --rates 10000` | 10,000 | 36.8 | 46.8 (44.7 to 47.3) | 51.9 | 35 |
| `hosts --rates 33000` | 33,000 | 47.1 | 68.9 (67.3 to 94.1) | 77.9 | 40 |
| `rate --rates 100000`: one copy, on one host confined to 8 cores | 100,000 | 39.3 | 53.1 (51.7 to 53.1) | 62.4 | 42 |
| `overload`: 100 quiet tenants of such a host | 1,200, beside the overload | 51.2 | 77.7 (75.5 to 78.8) | 86.6 | 50 |

The hosts keep up with every rate but the overload. There the other 33 tenants offer 3 million writes/s and get 1.1 million, and no quiet
tenant's request fails. Replies keep a connection's order, so a read behind a write waits for that write. The slow disk is a
preloaded library that lets syncs overlap.

With three copies on one machine, the p99 is higher than release 0.2.0's: by 2 ms at the peak and on the slow disk, and by 5 ms at 10,000 writes/s.

### What the load costs a host

These are from the same runs. Disk bytes include the ledger's and the mirrors'. The boot follows a kill at the end of the load, and
lasts until the host serves as many tenants as before.

| Writes/s on each host | Cores | Memory | Disk bytes a byte stored | Boot after a kill, s |
|---|---|---|---|---|
| 1,200, and as many reads | 1.24 (1.19 to 1.31) | 67 MiB | 32 | 0.27 (0.26 to 0.28) |
| 10,000 | 2.4 | 119 MiB | 14 | 0.47 (0.47 to 0.49) |
| 33,000 | 3.8 | 188 MiB | 9.2 | 0.58 (0.58 to 0.59) |
| 100,000, with one copy | 4.4 | 232 MiB | 3.2 | 0.54 (0.49 to 0.58) |

### Beside Valkey

`scripts/bench set --requests 2500000` runs `valkey-benchmark`'s `SET` over TLS, with 256 B values, a million keys, and 1,000
connections with 4 requests each. Keelbox has one tenant, one copy and no added delay. Valkey 9.1 has `appendfsync always` and
`io-threads 4`. They ran in turn, for 6 to 13 s a run.

| | SET/s | p99 | Processor time for each |
|---|---|---|---|
| Keelbox | 409,000 (393,000 to 427,000) | 14 | 15 µs |
| Valkey | 187,000 (187,000 to 198,000) | 81 | 21 µs |

Pair by pair, that is 2.2 times Valkey (2.1 to 2.2). The target is 2.

### Not measured

`scripts/bench` also has cases for one hot tenant (`hot`), a bulk loader beside small writes (`bulk`), an idle tenant's cost (`idle`), one
loaded host with two mirrors (`rate-mirrored`), a load without bursts (`hosts-steady`) and a plot of p99 against load (`curve`). They have not
been timed on today's write path. [The journal](write-speed.md#the-first-releases-figures) has earlier figures.

## Performance by interface

These are the figures for S3, for the other Redis commands, for the Rust API and for the operator's commands.
[Performance](figures-0.3.0.md) has the main job, a small write.

They are from a virtual machine with 32 AMD EPYC cores and one virtual disk. Clients, enclaves and ledger replicas share it, over
loopback. It ran nothing else, unless a figure says that it was busy. Each figure is from one run unless it says otherwise, so
expect a p99 to move by 10 ms. Every load checks the answers that it gets.

### S3, beside SeaweedFS

Tenants have one copy, and the ledger is 30 ms away, unless a table says otherwise.

#### One long stream

The stream is 4 GB.

| Case | Bar | Keelbox | Met? |
|---|---|---|---|
| `PUT` | 500 MB/s | 505 MB/s | yes, barely |
| `GET` | 1,000 MB/s | 1,054 MB/s | yes, barely |
| Extra memory for either | under 64 MiB | 44 MiB | yes |

SeaweedFS 4.18 takes a 4 GB `PUT` at 247 MB/s, with 700 MiB of extra memory, and gives it back at 628 MB/s.

#### Small writes

| Case | Bar | Keelbox | Met? | SeaweedFS |
|---|---|---|---|---|
| 4 KiB `PUT`s at 1,200/s: p99 | within 2 ms of a record write | 36.0 ms (34.7 to 37.1), against 33.9 | **no**: the worst gap was 3.2 ms | 5.8 ms |
| 20,000/s offered | 20,000/s | all served; p50 37 ms, p99 45 ms (42 to 50) | yes | 6,300/s served; p99 10.9 s |
| Flat out | | 31,400/s (27,000 to 36,200); p99 153 ms | | 8,800/s; p99 560 ms |
| Beside an upload of 372 MB/s: p99 | 50 ms | 46 ms, and 44 for record writes | yes | 22 ms, beside 232 MB/s |

Keelbox's figures in the first three rows are the median and range of three runs. Flat out, it is slower than both earlier releases.
The last row and SeaweedFS's column were timed earlier, with an older build of Keelbox.

#### Objects of other sizes

One tenant has 16 connections, and there is no delay to the ledger. Figures are requests a second.

| Size, give or take half | `PUT` | SeaweedFS | `GET` | SeaweedFS |
|---|---:|---:|---:|---:|
| 300 B | 6,040 | 3,680 | 13,700 | 10,300 |
| 30 KB | 4,100 | 3,720 | 11,000 | 9,140 |
| 150 KB | 2,740 | 2,850 | 7,250 | 7,650 |
| 900 KB | 1,290 | 1,220 | 2,850 | 3,560 |
| 6 MB | 348 | 187 | 456 | 649 |
| A range of 4,000 B in a large object | | | 7,540 | 8,610 |

#### Listings

With no delay to the ledger, the median page of 1,000 keys takes 2.2 ms in a thousand files and 3.1 ms in a million.
The bar is that they take the same, so it is **missed**. A page in a million files takes 3.0 ms when it is listed again, so little of the gap is reading the disk.

#### Method

The two servers do not do the same work:

| | Keelbox | SeaweedFS, as run |
|---|---|---|
| Before it answers a write | syncs the data, then anchors it on three ledger replicas 30 ms away | syncs nothing |
| Before it answers a read | confirms with the ledger | nothing |
| At rest | encrypted, and checked against digests on every read | not encrypted |

```sh
cargo build --release
cargo run --release -p keelbox-s3 --example compare -- --weed /path/to/weed --duration 5s
```

It runs each case on a new Keelbox fleet and then on a new SeaweedFS server, through one client: HTTP/1.1 over TLS,
SigV4, unsigned payloads. `--copies`, `--files` and `--stream-mib` give the other rows. The timed loads above last 3 s, or 1 s for `sizes`.

| Case | Load |
|---|---|
| `stream` | one 4 GB `PUT`, then its `GET`; the rise in the server's private memory is sampled every 10 ms |
| `small` | new 4 KiB objects over 133 tenants of one host: at 1,200/s after `keelbox bench` with 4 KiB records, then on 2,660 connections at 20,000/s and flat out. With a rate, arrivals are random and waits count from when a request was due |
| `sizes` | each connection replaces 8 objects of its own in turn, then reads them back; ranges are at random offsets of 256 MiB |
| `listing` | 200 pages of 1,000 keys from random places, and the same again; no delay to the ledger |
| `neighbours` | 1,200 writes/s over 132 tenants, while another replaces a 512 MiB object again and again |

### Other Redis commands, beside Valkey

`scripts/bench paths` uses one Python client over TLS, 200,000 keys with 700 B values, one copy and no delay to
the ledger. Valkey 9.1 runs with `appendfsync always` and `io-threads 4`. It holds everything in memory, and neither
encrypts nor anchors. Times are in milliseconds.

| Case | Valkey | Keelbox | Relayed by another host | Cold |
|---|---|---|---|---|
| `GET` | 0.15 | 0.59 | 0.70 | 0.86 |
| `MGET` of 100 | 0.37 | 1.1 | 1.5 | 2.5 |
| A pipeline of 1,000 `GET`s | 2.4 | 7.9, on a busy machine | not timed | not timed |
| `SET` | 0.41 | 1.7 | 1.7 | |
| `MSET` of 100 | 1.1 | 2.5 | 2.8 | |
| `MSET` of 10,000 | 48 | 39 | 59 | |
| `WATCH` and a transaction of 10 | 0.61 | 1.8 | 2.1 | |
| `WATCH` and a transaction of 1,000 | 10 | 6.6 | 8.9 | |
| `SCAN` of all keys, `COUNT 1000` | 284 | 548 | 563 | |
| `SCAN` for a prefix of 100 keys | 57 | 0.91 | 0.94 | |
| `SET` of 1 MiB | 2.9 | 5.3 | 6.5 | |
| `GET` of 1 MiB | 1.6 | 4.3 | 4.6 | |
| A new TLS connection and `AUTH` | 2.5 | 5.5 | 7.3 | |

The relayed column runs second, on the same tenant. A cold run follows a restart, with the tenant's files dropped from the
page cache. Much of a whole scan's time is the client's parsing. Keelbox's pipeline is the median of 40, timed apart from the other cases.

Keelbox is slower than Valkey in all but three cases. A lone `GET` is **4 times slower**, since its answer waits for the
ledger. An `MGET` is 3 times slower and a pipeline about as much: each key is a search of a tree and, unless its value is cached, a
read, a decryption and a digest. A ledger 30 ms away adds its round trip to each exchange, once for a whole pipeline.

### Expiry and hashes, beside Valkey and Kvrocks

`scripts/bench commands` uses TLS, 200 B values and one copy. Valkey 9.1 runs with `appendfsync always`, and Kvrocks 2.14 with
`rocksdb.write_options.sync yes`. Neither encrypts or anchors. These figures are from one run on a 32-core machine that was busy with
other work, so they are rough. The last column has the ledger 30 ms away, and shows how many round trips a command takes.

| One client, median in ms | Keelbox | Valkey | Kvrocks | Keelbox at 30 ms |
|---|---|---|---|---|
| `SET` | 3.35 | 0.29 | 0.61 | 33.80 |
| `SET EX` | 3.45 | 0.30 | 0.56 | 32.95 |
| `GET` of a key that expires | 0.93 | 0.03 | 0.04 | 31.90 |
| `EXPIRE`, the first | 3.73 | 0.32 | 0.40 | 36.32 |
| `EXPIRE`, again | 4.63 | 0.32 | 0.48 | 68.02 |
| `EXPIRETIME` | 0.97 | 0.04 | 0.04 | 31.70 |
| `INCRBYFLOAT` | 3.56 | 0.36 | 0.31 | 33.24 |
| `HSET` of 10 fields | 3.71 | 0.30 | 0.43 | 33.77 |
| `HGETALL` of 10 fields | 0.88 | 0.06 | 0.05 | 32.36 |
| `HSET` of 10,000 fields | 26.34 | 9.20 | 17.94 |  |
| `HSET` of one in a million | 3.99 | 0.36 | 0.04 |  |
| `HMGET` of 100 in a million | 1.92 | 0.29 | 0.62 |  |
| `RENAME` of a million fields | 4.89 | 0.57 | 455.38 |  |
| `UNLINK` of a million fields | 4.51 | 0.46 | 1.66 |  |
| `SET EX` of 1 MiB | 13.53 | 4.68 | 4.78 |  |
| `GETRANGE` in 1 MiB | 7.94 | 0.05 | 0.16 |  |
| `SETRANGE` in 1 MiB | 17.47 | 0.50 | 3.46 |  |
| `COPY` of 1 MiB | 16.26 | 1.52 | 3.14 |  |

Keelbox is slower than Valkey in every case. `SET EX` does more than a plain `SET`: it looks up the key's old expiry under the tenant's
lock, and writes again to store the deadline. `GETRANGE` and `SETRANGE` read the whole value. The rates of these commands under many clients
have not been timed with this release. [The journal](write-speed.md#figures-of-020-that-were-not-repeated) has earlier ones.

### The Rust API

`cargo run --release -p keelbox-enclave --example calls` runs an enclave, one ledger replica with no delay, and the
caller in one process, with the system's allocator. The calls that run at once are all made by one task.

| Call | Alone: median | 256 at once |
|---|---|---|
| Put a record of 700 B | 0.96 ms | 96,000/s |
| Get it | 0.23 ms | 139,000/s |
| Put a file of 4 KiB, on a very busy machine | 1.8 ms | 34,000/s |
| Read it | 0.23 ms | 59,000/s |

| A file of 256 MiB | Extents of 1 MiB, the default | Extents of 16 KiB |
|---|---|---|
| Written as a stream | 948 MB/s | 959 MB/s |
| Read as a stream, from the page cache | 2,140 MB/s | 497 MB/s |
| A random read of 4 KiB, alone | 1.1 ms | 0.32 ms |
| The same, 256 at once | 10,700/s | 13,200/s |

A read decrypts and checks each extent that it touches, whole.

### Operator commands

These are whole runs of the command, three of each, on a machine that was busy with other work, against `keelbox dev --hosts 8 --tenants 40000 --copies 1`. The long
chain is from `keelbox bench --first-tenants 1 --rate 5000 --duration 15s`.

| Command | Time |
|---|---|
| `status --json`, with 40,000 tenants serving | 0.37 to 0.40 s |
| `audit` of a new tenant | 41 to 46 ms |
| `audit` of 19,112 anchors, all from the last minute | 79 to 92 ms |

## Programs on a volume

[The manual](../docs/internals/programs-details.md#speed) has the method. Later releases make two calls to the volume for each small write, where this one made one, so their SQLite commits are slower.
Each figure is from one run with `--seconds 24`, on a virtual machine with 32 cores that ran nothing else. Each p99 of a volume rests on about
120 requests. Figures in brackets are from another machine of the same kind.

| Case | Volume | gocryptfs | Bare disk |
|---|---|---|---|
| Web request, one client, rollback journal: p50 and p99, ms | 35.2, 36.8 | (5.9, 7.6) | (1.1, 1.6) |
| The same with WAL | 35.0, 36.0 | (0.9, 1.6) | (0.4, 0.6) |
| 200 such clients, rollback journal: requests/s | 693 | (222) | (809) |
| The same with WAL | 2,826 | (1,427) | (3,436) |
| SQLite, a commit for each insert, rollback journal: commits/s | 1,028 | (192) | (813) |
| The same with WAL | 7,499 | (1,382) | (4,451) |
| Valkey, `appendfsync always`, 100 connections with 256 `SET`s of 256 B in flight: SETs/s | 250,000 | (259,000) | (362,000) |
| `pgbench`, scale 10, one client and eight: transactions/s | 660, 5,082 | (598, 3,044) | (750, 4,688) |
| Untar 50,000 small files, and compare them after a new start: s | 17.5, 17.2 | not timed | not timed |
| `git clone` of 10,000 small files: s | 3.3 | 22.3 | 0.46 |
| `git status` after a new start, and again: s | 0.81, 0.09 | 0.44, 0.20 | 0.07, 0.04 |
| One file of 4 GB, write and cold read: MB/s | 421, 428 | 288, 698 | 1,875, 3,545 |
| The most memory that `keelbox run` took for that file: MiB | 158 | | |
| The tenant's host is killed under eight clients: the longest wait, s | 0.23, with no error | | |

A client that waits for each answer makes at most 33 requests a second at this distance, so 200 of them can make 6,600. The server is slower
than that, since it runs one commit after another. With a rollback journal a commit makes 21 calls to the volume, and each takes about 50 µs on that machine.

## Large tenants

The other figures are for nearly empty tenants. These are for tenants of a few GB, with one copy and the ledger 30 ms away.

```sh
scripts/compare-builds target/release/keelbox --cases load,overwrites,full-host    # needs root
```

### Loads and waits

Neither of these cases has been timed on a quiet machine with this release.
[The journal](write-speed.md#figures-of-020-that-were-not-repeated) has release 0.2.0's load.

| Case | What it does | Target |
|---|---|---|
| `load` | Loads 2 GB of 100 B records into one tenant | No second under half the mean rate |
| `full-host` | Runs the peak with reads on 133 tenants with 40 GB and 2 GiB of page cache | A p99 within 2 ms of an empty host's |

### Disk bytes

The case `overwrites` gives the host a loop device of its own, and reads that device's counter. A process's own `write_bytes` is over ten
times too high here. The target is 7,500 bytes for each overwrite, over ten minutes. Most of them are the log's page, which each commit
writes. It has not been measured on a quiet machine; [the journal](disk-bytes.md) has the runs on a busy one.

Deleting all of a 2.99 GiB region in random order takes at most 3.72 GiB, and leaves 4 KiB. The target is 1.5 times.

### What the sorted runs save and cost

The region alone, on a busy machine, with 4 million records of 100 B. The second column adds `--plain-tree-bytes 99999999999`.

```sh
cargo run --release -p keelbox-region --example measure -- --dir /dev/shm large --keys 4000000 --overwrites 3200000 --scattered
```

| | With runs | Without |
|---|---|---|
| Bytes that checkpoints and cleaning write for each overwrite | 1,770 | 14,400 |
| Their processor time for each | 27 µs | 93 µs |
| A random read | 17 µs | 14 µs |
| A scan of 100 keys | 97 µs | 68 µs |
| Opening the region | 7.6 ms | 2.6 ms |
| Peak memory | 297 MiB | 300 MiB |

## Performance at fleet size

Three copies unless a row says otherwise. The load is `keelbox bench` with its [default traffic](../docs/internals/bench.md#the-load),
and no run had a wrong answer. One host's own figures are in [performance](figures-0.3.0.md).

### The whole fleet

This release has not run on 300 hosts at the peak. The figures here are for one ledger group and its share of the hosts, which is a little
under a quarter of the fleet. [The journal](fleet-scale.md#the-whole-fleet-before-witnesses-and-cells) has the whole fleet's for earlier releases.

The machines are 8-core AMD EPYC virtual machines. Each runs four enclaves with `--threads 2` and the load for their tenants, or one replica, a real 30 ms
from the others. Their network is a tunnel in user space with one thread on each machine, and two machines can differ in speed by half. No real network has been tried.

#### At peak

Each host has 133 tenants and takes 1,200 writes/s. Waits are in ms, and a range covers all the runs.

| Hosts | The ledger's machines | Runs | p50 | p99 | p99.9 | Packets a write |
|---|---|---|---|---|---|---|
| 60 | Two of the three are slow | Four of 8 s | 43.1 to 45.8 | 59.5 to 76.7 | 72 to 106 | 1.7 to 1.8 |
| 66 | Quicker ones, with a gap of 0.1 ms for each host | Three of 15 s | 39.6 to 41.8 | 49.5 to 59.5 | 58 to 73 | 2.2 |

The target, a p99 of 40 ms, is **missed**. A bare echo beside these runs had a p99 of 32 to 41. A mean commit takes 3.5 to 5 ms to become durable, and then 35 to 40
on the ledger, of which 3 to 6 are the wait for its [link's pace](../docs/internals/witnesses.md#traffic). The limit is how many packets a replica's machine can take.
[The journal](witnesses.md) has each run, beside the last release's.

#### A replica fails at peak

Each is one run of 8 s, on the machines of the row above with as many hosts.

| Fault | Hosts | p99 | p99.9 | Longest write |
|---|---|---|---|---|
| The leader hangs for 4 s | 60 | 63 ms | 78 ms | 123 ms, as with no fault |
| The leader is killed | 66 | 147 ms | 196 ms | 269 ms |

No request failed. With one replica gone, each write waits for the slower of the other two.

#### A thousand hosts

`scripts/benchmarks/fleet_restart.py` packed 1,000 hosts onto 17 of those machines, with 10 ledger groups on 6 more. Creating 133,000 tenants took 42 s. Under 30 writes/s a host,
a host used 40 MiB, and a replica 280 to 510 MiB.

When every enclave was then killed and restarted, the longest outage was 34 s, and the fleet had not settled by the end of the load. No answer was wrong. A starting host opens links to every
group, so each replica had 4,000 to 6,000 of them. The target of no more links for each host than in a smaller fleet is **missed**.

### Sizing the ledger

The figures of this section and the next are from before witnesses. At the peak on the virtual machines above, a replica now takes about 2 cores, where it took about 1.1.

| | This fleet, at 360,000 writes/s | Ten times it, by extrapolation |
|---|---|---|
| Anchors a second | 356,000, from 89,000 measured in one group | 3.6 million |
| Groups, and replica processes | 4 and 12 | 40 and 120 |
| Cores in use by the replicas | about 9, from 0.93 measured on a leader and 0.67 on a follower | about 90 |
| Memory of a replica | 0.4 GiB, measured on a leader | the same |
| History of each anchor | about 210 B, measured with two minutes' retention | the same |
| Disk for an hour's retention, all three copies | 810 GB, computed | 8.1 TB |
| Bytes a second from hosts, and again to each follower | 75 MB/s, computed | 750 MB/s |

Leave twice these cores and disk. A host keeps links only to the first group and to those of its own tenants, so its links do not
grow with the fleet. The first group hears from every host ten times a second.

### The ledger alone

```sh
cargo run --release -p keelbox-ledger --example ledger-bench -- --dir . OPTIONS
```

It starts three replica processes with four runtime threads each, and simulated hosts that sign real records over TLS.
It checks every verdict and the final heads. The defaults are 300 hosts, 40,000 uneven tenants and 360,000 anchors a
second. Each figure is the median of three runs of 6 or 8 s, with their range, on the [family 26 machine](figures-0.3.0.md#method), which held
all the replicas, their one disk and the hosts.

| Case | Options | Result |
|---|---|---|
| Flat out, 1 group | `--hosts 16 --rate 0 --window 1024 --groups 1` | 510,000 anchors/s (467,000 to 519,000), synced and replicated, on 5.9 cores for all replicas. The target is 300,000 |
| 2 groups | `--groups 2` | 749,000 (699,000 to 763,000), on 9.0 cores |
| 4 groups | `--groups 4` | 863,000 (811,000 to 927,000), on 12.4 cores. The machine is the limit |
| 300 hosts dial, read 40,000 heads and fence | `--rtt 30ms` | 0.56 s (0.54 to 0.57) |

### Faults

`scripts/bench faults` injects each of these faults under load, in network namespaces on one machine or on machines that you name.

On one idle 32-core AMD EPYC virtual machine, whose one disk all the nodes shared, each figure is the worst of three runs. The fleet had 4 hosts of
133 tenants at 1,200 writes/s each, and the ledger was 30 ms away. An outage is the longest that any tenant went without a write.

| Fault | Outage | p99 | Target |
|---|---|---|---|
| The ledger's leader is killed | 57 ms | 47 ms | a longest write of 50 ms: **missed** in one run, with 58 |
| It hangs | 47 ms | 42 ms | a longest write of 50 ms; it was 47 |
| A follower hangs | 64 ms | 54 ms | a longest write of 50 ms: **missed** in one run, with 65 |
| A host is killed | 315 ms | 92 ms | 400 ms |
| It hangs | 734 ms | 157 ms | 1 s |
| A clone starts, and the process that serves then hangs | 741 ms | 67 ms | as without the clone |
| Its disk does 200 operations a second; all its tenants move | 198 ms | 41 ms | a p99 of 45 ms |
| Each host in turn gets SIGTERM and restarts | 266 ms; one request had an unknown fate | 57 ms | 200 ms, and none: **missed** |
| With 16 hosts, a machine of four falls silent | 963 ms | 242 ms | 1 s |
| With 12 hosts, all are killed and restarted, and two are cloned | 3.7 s | 2.9 s | 2 s: **missed** |

The next figures are 0.2.0's, and have not been repeated. They come from the same faults on separate virtual machines: 4 hosts of 133 tenants at 1,200 writes/s each, 3 replicas a real 30 ms
away, and the load on a machine of its own. Each is the worst of three fleets, over 7 to 15 s.
The machines' network is a tunnel in user space, and with no fault their p99 was 56 ms.

| Fault | Outage | p99 | Target |
|---|---|---|---|
| A ledger leader is killed | 139 ms | 64 ms | 120 ms: **missed** |
| It hangs | 209 ms | 60 ms | 220 ms |
| It reaches its peers but no host | 523 ms | 308 ms | 1 s |
| A host is killed | 358 ms | 68 ms | 400 ms |
| The same, with every client relayed | 331 ms | 62 ms | 400 ms |
| A host hangs | 737 ms | 79 ms | 1 s |
| Its machine falls silent | 937 ms | 79 ms | 1 s |
| Two hosts of the four fall silent for 7 s | 2.7 s | 1.1 s | 3 s |
| A clone starts, and the process that serves then hangs | 1.1 s | 101 ms | 1 s: **missed** |
| A host is cut off from the other hosts | 1.3 s | 65 ms | 2 s |
| It is cut off from the ledger | 1.5 s | 91 ms | 2 s |
| Its disk does 200 operations a second, or 20; all its tenants move | 196 ms, 222 ms | 63 ms, 68 ms | a p99 of 45 ms: **missed** |
| Each host in turn gets SIGTERM and restarts | 355 ms; 4 requests had an unknown fate in one fleet | 73 ms | 200 ms, and none: **missed** |
| 1% of packets to and from the ledger are lost | 151 ms | 83 ms | a p99 of 100 ms |
| 1% of the hosts' and clients' packets are lost as well | 478 ms | 99.8 ms | a p99 of 100 ms |
| With 16 hosts, a machine of four falls silent | 2.3 s | 235 ms | 1 s: **missed** |
| With 16 hosts, all are killed and restarted, and two are cloned | 2.1 s | 1.3 s | 2 s: **missed** |

Where a host hangs or falls silent, the clients gave up on it after 250 ms, and that wait is part of the outage. In the case of a whole machine the
mirrors had taken over within 0.6 s. While one host of four was killed or hung, the other hosts' p99 was up to 71 ms, against 58 ms with no fault.

In one run each on one 32-core machine, no tenant moved after a ledger outage of 10 s, or in 20 s on two cores shared with 40 busy loops. Writes
resumed up to 2 s after that outage ended.

`scripts/bench_mirrors.py` measures what three copies cost, a rewound disk, and the move of a busy tenant.

### A full host

`scripts/bench_boot.py`: one host of 133 tenants and one copy, with the machine's caches dropped before each boot, and then
20 s at 1,200 writes/s, on the [family 25 machine](figures-0.3.0.md#method). Each row gives the median and range of nine boots. Whether the
hypervisor cached the disk is not known.

| Data | Boot | Write p99 | Peak memory | Open files |
|---|---|---|---|---|
| 52 million records, 45 GB on disk; the largest tenants 8 and 4 GB | 0.33 s (0.30 to 1.02) | 35.0 ms (34.2 to 36.3) | 398 MiB | 529 |
| A tenth of it | 0.32 s (0.27 to 0.36) | 34.6 ms (34.1 to 34.9) | 230 MiB | 529 |

The targets are 1 s, 40 ms and 1 GiB. The first boot follows the bulk load, so it has the most commits to replay. It **missed** by
0.02 s, and the other eight took at most 0.38 s.

### An hour of overwrites and deletes

`scripts/bench soak --seconds 3600` at `0044f7b`: 3 hosts of 133 tenants with 3 GB of records and 1,200 writes/s each, a tenth of them
deletes. The hosts and the ledger shared one disk and 16 cores, and the machine's other cores were often compiling. Disk and memory
are one host's, sampled ten times.

| Disk, over the live data | Memory | p50 | p99 | p99.9 | Longest wait | The median second's p99 | Failed |
|---|---|---|---|---|---|---|---|
| 1.56 to 1.60 times | 555 to 572 MiB | 31.9 ms | 34.2 ms | 48.8 ms | 474 ms | 33.3 ms | 0 of 13 million |

The targets are twice the live data, flat memory, and no background work in the p99.
