# A write's wait, and a host's rate

All runs are `scripts/bench` on otherwise idle 32-core EPYC virtual machines, whose one virtio disk (ext4, no journal,
mounted with `discard`) serves every host and all three ledger replicas. Waits are p50/p99 in ms. Each trial is a single
run of 4 to 18 s, and the same settings differ by 1 to 2 ms at the peak's p99 between machines, so only larger gaps count.
The trials read their sizes from the environment: see `080ef04` to `ed82785`. `38c1f2a` keeps the winners.

## The profile

One host at 100,000 writes/s over 133 tenants, on a loaded machine: 60% of the samples were in the kernel, 27% under
`fdatasync`, and 16% in the scheduler. Hashing was 5%, encryption 2%, and Ed25519 1 to 2%. So the cost is in the number of
commits, each a sync and several wake-ups, and not in the bytes.

## Turns for commits (kept)

A commit took whatever arrived during the sync before it, so a busy host made commits until the disk was saturated, and
the ledger's syncs queued behind them. Now commits past a rate wait for a turn, for at most 10 ms.

| Commits/s | 100,000 writes/s | 50,000 writes/s | Mean sync, and mean wait for the ledger, at 100,000 |
|---|---|---|---|
| No limit | 52.2/83.8 | | 3.8 and 43.8 ms |
| 16,000 | 44.4/78.7, 46.8/72.3 | 40.4/70.4 | 3.3 and 38.8 ms |
| 10,000 (kept) | 44.3/148, 45.4/89.1 | 40.3/50.1 | 2.8 and 37.1 ms |
| 10,000, with the longer segments below | 42.2/55.4 | | 1.5 and 33.9 ms |
| 7,500, likewise, waiting up to 11 ms | 44.2/60.7 | | 1.6 and 34.1 ms |

The cost is up to 10 ms of waiting on a host that makes over 10,000 commits a second, even where its disk could take more.
The limit suits this disk; it does not adapt. A limit on syncs in flight would adapt, but would hold back a slow disk at
the ordinary peak. It was not built.

## Longer segments for busy regions (kept)

The tail that was left came from removing files. With removed files held open, so that no block was freed, the p99 fell from
89 to 53 ms: a discard takes the disk about 0.25 ms for each MB, and about 0.7 ms for even a 1 MB file. A busy region's segment may now
hold about 10 s of its writes, up to 8 MiB. Over 18 s that gave 42.2/55.4 against 43.4/105.1, with the same disk bytes (3.1
for each byte stored). A dead segment is larger when it goes, which the allowance for busy regions already covers.

Wrong guesses: that closing the file after each commit fragments it (11 extents a MiB either way; `3c499cd`), and that folding
and cleaning three times less often would help (43.3/65.3).

## Overlapping syncs on a slow disk (kept)

With one sync at a time a write waits for two at the owner, two at the mirror and two at the ledger. With syncs of 2 ms that
gave 39.6/42.8. Starting another every quarter of a sync gave 37.3/39.1, for 1.46 cores against 1.23, and 41 disk bytes for each
byte stored against 28.

The first version overlapped whenever the last sync had taken 1 ms. That is also true of a quick disk that is merely busy,
where more syncs hurt: the hot tenant went from 36.3 to 37.3, and one run at 24,000 commits/s collapsed to 110/198. Now one
quick sync turns overlap off for the next 4,096.

Two syncs on one descriptor may not both hear of a failure, so each append opens the file afresh, and takes its result only
after those before it. The simulator runs each disk job whole, so it never overlaps them. Tests on real threads cover the
ordering and a region's failure; the journal's and the ledger's failure paths have no test of overlap. Two minutes of `keelbox hostile` with
2 ms syncs (646,052 operations) found no violation. The shim lets syncs overlap freely, as a network disk does; a drive that
flushes its cache one request at a time would gain less.

## Smaller things

| Tried | Result |
|---|---|
| The mirrors' journal takes commits up to 32 KiB, not 256 KiB | Beside the bulk loader, 33.6/36.4 against 34.0/38.3, and 4.4 disk bytes for each byte against 6.5. Kept |
| Seal short commits on the worker, to reach the mirrors sooner | 36.9 against 36.5, and 39.0 against 37.8. Dropped |
| Two workers in each process, not eight | At the peak, p99 32.8 against 34.5 in memory, but 36.3 to 38.2 against 36.9 to 37.2 on the disk. `dev` gives a small fleet's ledger fewer; enclaves keep eight for throughput |
| The ledger link's least pace: 0, 200 and 600 µs | 37.2 against 36.9, and 38.1 against 39.0: nothing beyond the noise. It stays at 200 |
| One signature for a batch | Not built: signing is at most 2% of the profile |
| Syncs into space that is already written | Not built. It gains nothing at the peak on this filesystem. On journalled ext4 a bare sync takes 0.26 ms against 0.95, but a file's length would no longer show a rewind |
| Link-time optimisation | Not tried then, as our own code is about a third of the profile. It was later kept: see `redis-speed.md` |

## Threads against io_uring

`measure syncs` at `080ef04`, on bare files, 133 tenants, 1.5 s each. The ring hands each sync to a kernel thread, so it
saves no wake-up. Threads stay.

| Writes/s | Threads: p50/p99, cores | One ring | Threads, overwriting |
|---|---|---|---|
| 1,200 | 0.35/0.70, 0.16 | 0.35/0.69, 0.23 | 0.35/0.68, 0.15 |
| 20,000 | 0.88/3.5, 1.98 | 0.99/2.5, 2.47 | 0.98/9.9, 1.79 |
| 250,000 | 8.5/35.0, 3.71 | 9.6/19.9, 3.89 | 5.2/9.7, 3.00 |

## The Valkey case did not move

| Tried | SET/s |
|---|---|
| As it was | 247,000 |
| Sealing and syncing overlap | 239,000 |
| The pipeline and the ledger link on one or two threads of their own | 239,000 both. The ledger's stage fell from 5.2 to 2.5 ms, and the wait moved in front of the connections |
| Workers look at the shared queue every second task | 226,000 |
| Four workers, not eight | 281,000 |

So the guess in `redis-speed.md` about the pipeline's place was wrong. That fewer workers are faster points at the tenant's
one lock, which is the next thing to try.

## Commits a second, again

With background work paced (see `background-io.md`), at 100,000 writes/s for 30 s on a faster processor, beside other work:

| Commits/s, longest wait | p50/p99 | Mean sync | Disk bytes a byte |
|---|---|---|---|
| 10,000, 10 ms (kept) | 39.9/51.9; 38.7/46.8 in a quieter run | 1.0 ms | 3.3 |
| 13,000, 7 ms | 37.1/44.8, in the quieter run | 0.8 ms | 3.9 |
| 15,000, 7 ms | 38.4/51.3 | 1.3 ms | 4.0 |
| 20,000, 5 ms | 41.0/73.1 | 2.2 ms | 4.5 |

The best rate is close to the one at which this disk collapses, and a slower disk collapses sooner. 2 ms is not worth that.

## The baseline and the first write path, in turn

`aecb487`, which has no mirrors, against `fe84b02`: one copy, 8 cores, 8 s each, in the order run. This machine's cores were
often kept waiting by its own host during the first three rows (31 to 67 s in all for each, against 2 to 5 s later).

| Commit | 1,200 writes/s | 100,000 writes/s | There: cores, MiB, disk bytes a byte, boot | SET/s: Keelbox, Valkey |
|---|---|---|---|---|
| baseline | 32.6/36.8 | 62.5/139.1 | 6.2, 1,589, 3.7, 0.21 s | 239,206, 192,734 |
| result | 32.8/34.4 | 44.5/69.6 | 5.1, 397, 2.9, 0.24 s | 232,126, 183,925 |
| baseline | 33.1/36.6 | 71.9/108.9 | 5.7, 1,662, 3.2, 0.24 s | 231,750, 154,416 |
| result | 32.3/33.8 | 43.9/57.2 | 5.1, 397, 2.9, 0.23 s | 225,200, 184,332 |
| baseline | 32.6/34.1 | 55.5/89.8 | 6.3, 1,526, 4.2, 0.23 s | 254,712, 202,327 |
| result | 32.4/33.8 | 42.5/53.6 | 5.3, 375, 2.9, 0.23 s | 202,470, 171,497 |

At 1,200 writes/s the ranges of the p50 overlap, and the quiet rows differ by 0.3 ms at the p99. The SET rate is lower in all
three pairs, by 3 to 21%; Valkey's own rate moved by as much, and the cause was not looked for. Part of the fall in memory is
from `links-and-memory.md`.

In the same runs the result gave, with three copies: the peak 37.7, 37.6 and 37.2; the slow disk 51.6, 39.7 and 43.2; the hot
tenant 46.8, 41.2 and 40.8; beside the bulk loader 38.4, 36.7 and 37.7. A first curve of 6 s runs, in the noisy stretch, gave 36.9, 42.7, 44.8 and 76.7
for one copy at 1,200, 5,000, 15,000 and 40,000 writes/s, and 35.8, 40.5, 49.4 and 61.0 for three.

A later curve of 5 s runs gave 33.0, 36.4, 41.5, 46.0 and 113.3 for one copy at those rates and 100,000, and 34.5, 43.6 and 61.2 for
three. Other work began during it, and the generator was 4 to 8 ms late in the last two. A 60 s run at 50,000 writes/s in the isolated
series was cut off by its time limit; its repeat gave 40.2/73.2.

## The last runs

The baseline, `aecb487`, in turn with later code on family 25: one copy, 8 cores, in the order run. Each series had its own machine.

| Commit | 1,200 writes/s | 100,000 writes/s | There: cores, MiB, disk bytes a byte, boot | SET/s: Keelbox, Valkey |
|---|---|---|---|---|
| baseline, 20 s | 32.6/37.3 | 58.9/116.4 | 6.4, 2,002, 4.0, 0.25 s | 258,118, 187,308 |
| `0044f7b` | 32.2/33.3 | 42.6/78.2 | 5.3, 431, 3.1, 0.27 s | 450,450, 211,060 |
| baseline | 32.5/34.1 | 57.3/93.0 | 6.1, 2,004, 4.1, 0.22 s | 261,301, 200,674 |
| `0044f7b` | 32.2/33.6 | 42.4/55.6 | 5.2, 435, 3.1, 0.32 s | 482,812, 186,713 |
| baseline | 32.6/34.4 | 59.4/89.2 | 6.2, 2,059, 3.9, 0.22 s | 225,825, 194,803 |
| `0044f7b` | 32.4/34.2 | 41.8/58.3 | 5.3, 437, 3.1, 0.29 s | 507,151, 189,122 |
| baseline, 10 s | 32.7/34.7 | 61.2/125.4 | 6.4, 1,881, 3.8, 0.25 s | |
| `dc75b43` | 32.4/33.8 | 42.8/56.9 | 5.2, 375, 2.9, 0.28 s | |
| baseline | 32.6/34.2 | 58.6/88.3 | 6.2, 1,751, 3.9, 0.20 s | |
| `dc75b43` | 32.4/33.8 | 42.4/58.0 | 5.2, 375, 2.9, 0.26 s | |
| baseline | 32.5/34.8 | 56.7/83.8 | 6.1, 1,638, 4.0, 0.24 s | |
| `dc75b43` | 32.4/33.8 | 42.3/53.7 | 5.3, 343, 2.9, 0.29 s | |

The one cost is a boot that is about 0.06 s longer. The peak, with three copies, in every run of the last commits:

| Commit and machine | Write p99 | Read p99 |
|---|---|---|
| `0044f7b`, family 25 | 37.4, 36.8, 36.6 | 35.9, 35.4, 35.2 |
| `a592f2d`, family 26 | 35.2, 34.9 | 34.1, 33.8 |
| `2da2ebe`, the same machine later | 41.6 (just after the tests, with the generator 1.5 ms late), 36.2, 35.3, 36.2, 36.0, 36.0 | 39.6, 34.9, 34.1, 34.9, 34.5, 34.5 |
| `dc75b43`, another of family 25 | 42.4 (short of processor time), 38.0, 37.9 | 39.4, 36.3, 36.3 |

The same work took from 1.0 to 1.5 cores on that one family 26 machine within an hour, so its neighbours move these figures by as much as
the miss. The other cases at `2da2ebe`: the slow disk 39.0, 38.6, 38.7; the hot tenant 34.6, 34.4, 36.7; beside the bulk loader 34.5, 34.4,
35.2; 100,000 writes/s for 60 s 49.3, 53.0, 60.3; and 250,000 119, 123, 110.

A mistake in the method: at 15,000 writes/s the generator had one thread, which ran 4 to 7 ms late in the bursts. With four, three copies
went from 56 to 47 ms. Earlier curves are that much too high at middling rates.

## The first release's figures

These were the manual's figures before the write path was rebuilt, with the targets of that time. The cases `hot`, `bulk`, `idle` and
`rate-mirrored`, the rate of 250,000 and the plot have not been timed since.

### Method

Both machines are 32-core AMD EPYC virtual machines with one virtio disk: ext4 with no journal, mounted with `discard`. A lone
sync takes about 0.4 ms. **All hosts and all three ledger replicas share that disk.** One has a processor of family 26, and ran
`2da2ebe`. The other has a slower one of family 25, and ran `0044f7b`. Figures are from family 26 unless they say otherwise.

The load is [`keelbox bench`](../docs/internals/bench.md): Poisson arrivals with threefold bursts, Zipf over tenants and keys, values of 16 B to
4 KiB, and every answer checked. No answer was wrong and no request failed. Waits are in ms. A figure is the median of three
runs, with their range. [The last runs](#the-last-runs) lists each.

### Waits

Three copies, 30 s a run, or 20 s on family 25. `peak` ran six times on family 26.

| Case | p50 | p99 | p99.9 | p99 on family 25 | Target p99, and goal | |
|---|---|---|---|---|---|---|
| `peak`: 3 hosts of 133 tenants, each with 1,200 writes/s and as many reads | 32.8 | 36.1 (35.3 to 41.6) | 41.3 | 36.8 (36.6 to 37.4) | 36, 33; p99.9 45 | p99 **missed**, just |
| The reads of `peak` | 31.5 | 34.7 (34.1 to 39.6) | 40.1 | 35.4 (35.2 to 35.9) | 34 | **missed** |
| `slow-disk`: the same, with every host's and replica's sync slowed to 2 ms | 36.6 | 38.7 (38.6 to 39.0) | 41.4 | 39.6 (39.5 to 40.8) | 42, 38 | met |
| `hot`: one tenant, 10,000 writes/s on 64 connections | 32.7 | 34.6 (34.4 to 36.7) | 36.3 | 36.6 (36.3 to 36.9) | 40, 35 | met |
| `bulk`: 132 tenants with 1,200 writes/s, beside one that loads 50 MB/s | 32.6 | 34.5 (34.4 to 35.2) | 35.6 | 36.4 (36.1 to 36.7) | 50, 36 | met |

At the peak the one disk takes the syncs of three owners, their mirrors and the ledger. With one host loaded, and no reads, the
p99 is 34.3 (the plot's first point). Replies keep a connection's order, so a read behind a write waits for that write. The slow disk
is a preloaded library that lets syncs overlap.

### One host's rate

The host has 133 tenants and is confined to 8 cores. The target is 100,000 writes/s held for 60 s at a p99 of 50 ms, and the goal
250,000. The host keeps up with both rates, but **misses** that wait: one run in three met it at 100,000.

| Case | p50 | p99 | p99 on family 25 | Cores | Memory | Disk bytes a byte stored | Boot after a kill |
|---|---|---|---|---|---|---|---|
| `rate`, one copy: 100,000 writes/s, 60 s | 40.2 | 53.0 (49.3 to 60.3) | 67 (67 to 78) | 4.8 | 511 MiB | 3.4 | 0.18 s |
| 250,000 writes/s, 60 s | 46.8 | 119 (110 to 123) | 221 (174 to 422) | 6.1 | 731 MiB | 2.2 | 0.21 s |
| `rate-mirrored`, three copies: 15,000 writes/s, 30 s | 35.1 | 47.3 (45.7 to 47.5) | | 3.7 | 221 MiB | 21 | 0.19 s |
| 100,000 writes/s, 30 s | 48.2 | 157 (101 to 163) | 135 (120 to 216) | 5.0 | 482 MiB | 7.2 | 0.19 s |

Disk bytes include the ledger's and the mirrors'. The disk is the limit: it takes about 10,000 commits a second, so a commit on so
busy a host waits up to 10 ms for its turn. About 15% of the writes come in bursts, at three times these rates.

![Write p99 against load, beside the 30 ms floor](latency-first-release.svg)

The plot is `curve`, one run of 15 s a point. Its highest rates within 50 ms are 40,000 writes/s with one copy and 15,000 with three.

### Beside Valkey

`valkey`: `valkey-benchmark` SET over TLS, 256 B, a million keys, 1,000 connections with 4 requests each, 5 million requests a run.
Keelbox has one tenant, one copy and no added delay. Valkey 9.1 has `appendfsync always` and `io-threads 4`. They ran in turn.

| | SET/s | p99 | SET/s on family 25 |
|---|---|---|---|
| Keelbox | 550,000 (521,000 to 599,000) | 11.2 | 483,000 (450,000 to 507,000) |
| Valkey | 210,000 (184,000 to 262,000) | 85.1 | 189,000 (187,000 to 211,000) |

That is 2.6 times Valkey on both, and from 2.0 to 3.3 pair by pair. The target is 1 and the goal 2.

### An idle tenant

`idle`: the difference between fleets of 30 and 3,030 tenants, each of which wrote about 20 records of 100 B and then rested for
35 s. One run.

| | Measured | Target |
|---|---|---|
| Memory for each copy, averaged over the owner and two mirrors | 43 KiB | 64 KiB |
| Disk for each copy | 11 KiB | 64 KiB |
| Ledger records and messages | under 0.0001 a second | none |

All three copies together take 128 KiB of memory.

## The first release and the host's log, in turn

`7cfd10a` and `5a0a490` ran in turn on one idle machine of family 25, three times each, both under the later commit's scripts. Each case
held its load for 6 s, where the bars ask for 60. The `SET` case made 2.5 million requests. A figure is the p99 in ms unless it says
otherwise: the median, and the range.

| Case | Bar | `7cfd10a` | `5a0a490` | |
|---|---|---|---|---|
| `peak` | 34 | 37.1 (36.1 to 38.3) | 36.6 (36.4 to 42.8) | no change |
| Its cores on one host | half | 1.32 (1.29 to 1.44) | 1.26 (1.26 to 1.32) | no change |
| `slow-disk` | 37 | 39.2 (39.0 to 40.7) | 43.9 and 46.8 | **worse** |
| Three hosts at 10,000 writes/s | 35 | 416 (359 to 932) | 43.5 (43.1 to 45.1) | better |
| At 33,000 | 40 | 5,190 and 9,664 failed, in one run | 63.9 (60.1 to 64.5) | better |
| At 50,000, without bursts | 40 | not run | 75.2 (72.8 to 97.2) | |
| One copy at 100,000 | 36 | 54.0 (53.7 to 65.0) | 107 (94 to 109) | **worse** |
| `SET`s a second | | 467,000 (392,000 to 469,000) | 241,000 (220,000 to 247,000) | **worse** |
| Times Valkey, pair by pair | 2.5 | 2.4 (2.1 to 2.7) | 1.3 (1.2 to 1.5) | **worse** |

So the log cures the collapse with three copies, meets none of the bars, and costs the single-copy cases much. No profile was taken in
these runs, so the causes are not known. What the counters show:

- A `SET` takes 23 µs of processor time, against 12 to 14.
- One copy at 100,000 writes/s makes 26,000 commits a second, against 10,000. Its mean sync takes 4.2 ms, against 1.5, and its mean wait
  for the ledger 35.9 ms, against 33.1. The median wait is about the same.
- Three of the 20 boots after a kill with three copies took 11, 11 and 18 s until the host served as many tenants as before. The others
  took at most 0.7 s, and the release's at most 0.33 s. The tenants may have failed over and been brought home later; that was not checked.

"No window" is `KEELBOX_TRIAL_WAIT=0`, under which a link to a mirror sends at once, and does not wait up to 2 ms for its last answer.
It gave 36.2 (36.1 to 37.0) at the peak and 40.6 (39.6 to 41.0) on the slow disk, where it took 1.38 cores against 1.21. It was not timed at higher rates.

Every run follows, in order. `scripts/bench --help` explains the columns. The release has a further stage, the wait for a mirror, which
is left out of its three. Each heading says how long the machine's cores waited for its own host.

```text
== 7cfd10a, run 1 (cores kept waiting 1 s in all)
peak: 3595 writes/s 33.9/36.1/37.1, reads 32.3/34.9/36.1, lag 0.3 [0.11+0.72+31.97, 1176 commits/s, 1.29 cores, 93 MiB, disk x43.3, boot 0.29 s]
slow-disk: 3547 writes/s 37.3/39.2/40.1, reads 34.2/38.0/38.8, lag 0.3 [0.09+2.22+33.82, 1171 commits/s, 1.31 cores, 91 MiB, disk x41.1, boot 0.27 s]
3 x 10000: 30008 writes/s 199.4/415.5/568.8, lag 1.6 [5.46+53.96+112.11, 4054 commits/s, 5.12 cores, 440 MiB, disk x11.5, boot 0.31 s]
rate x1: 99978 writes/s 41.7/54.0/59.2, lag 0.2 [9.66+1.50+33.07, 10021 commits/s, 5.16 cores, 326 MiB, disk x2.9, boot 0.27 s]
Keelbox    469,043 SET/s, p50 7.423 ms, p99 13.223 ms, 12.2 µs of CPU each, 249 MiB
Valkey     194,190 SET/s, p50 16.447 ms, p99 85.183 ms, 20.3 µs of CPU each, 442 MiB
== 5a0a490, run 1 (23 s)
peak: 3582 writes/s 35.2/42.8/47.2, reads 33.2/40.2/44.2, lag 0.7 [0.09+1.99+32.62, 1164 commits/s, 1.26 cores, 70 MiB, disk x28.3, boot 0.22 s]
slow-disk: 3623 writes/s 39.4/46.8/51.2, reads 35.7/43.4/48.5, lag 0.7 [0.13+3.81+35.34, 1181 commits/s, 1.24 cores, 76 MiB, disk x25.0, boot 0.20 s]
no window, peak: 3557 writes/s 34.4/37.0/38.2, reads 32.9/35.6/37.2, lag 0.6 [0.06+1.35+32.72, 1177 commits/s, 1.30 cores, 74 MiB, disk x29.6, boot 0.22 s]
no window, slow-disk: 3586 writes/s 37.8/40.6/42.4, reads 34.8/39.0/41.0, lag 0.4 [0.10+3.02+34.18, 1152 commits/s, 1.40 cores, 69 MiB, disk x27.2, boot 0.21 s]
3 x 10000: 29941 writes/s 37.3/45.1/48.3, lag 0.7 [0.46+3.18+33.23, 7538 commits/s, 2.37 cores, 125 MiB, disk x12.4, boot 0.61 s]
rate x1: 100101 writes/s 43.5/109.4/126.1, lag 0.3 [2.10+4.58+36.31, 25423 commits/s, 4.26 cores, 207 MiB, disk x3.1, boot 0.62 s]
Keelbox    241,010 SET/s, p50 15.471 ms, p99 23.983 ms, 22.5 µs of CPU each, 170 MiB
Valkey     197,769 SET/s, p50 15.943 ms, p99 78.911 ms, 19.9 µs of CPU each, 441 MiB
3 x 33000: 99280 writes/s 42.1/60.1/67.2, lag 1.1 [1.29+4.95+35.66, 15535 commits/s, 3.71 cores, 178 MiB, disk x9.0, boot 17.65 s]
steady 3 x 50000: 150019 writes/s 52.1/75.2/99.6, lag 0.7 [2.87+9.12+39.85, 15506 commits/s, 4.33 cores, 173 MiB, disk x8.1, boot 0.58 s]
== 7cfd10a, run 2 (2 s)
peak: 3582 writes/s 34.1/37.1/40.2, reads 32.4/35.6/38.1, lag 0.3 [0.11+0.78+32.16, 1182 commits/s, 1.32 cores, 96 MiB, disk x43.1, boot 0.28 s]
slow-disk: 3570 writes/s 37.3/39.0/40.0, reads 34.3/37.9/38.9, lag 0.3 [0.09+2.22+33.84, 1162 commits/s, 1.32 cores, 100 MiB, disk x40.6, boot 0.29 s]
3 x 10000: 29996 writes/s 208.1/358.7/441.3, lag 1.9 [6.59+56.22+120.54, 3828 commits/s, 5.17 cores, 422 MiB, disk x10.1, boot 0.30 s]
rate x1: 100243 writes/s 41.3/53.7/59.0, lag 0.2 [9.67+1.40+32.89, 10028 commits/s, 5.07 cores, 324 MiB, disk x2.9, boot 0.28 s]
Keelbox    467,028 SET/s, p50 7.615 ms, p99 14.479 ms, 12.2 µs of CPU each, 223 MiB
Valkey     173,744 SET/s, p50 18.431 ms, p99 87.807 ms, 22.6 µs of CPU each, 441 MiB
== 5a0a490, run 2 (5 s)
no window, peak: 3663 writes/s 33.8/36.1/38.5, reads 32.5/35.1/37.4, lag 0.4 [0.06+1.13+32.20, 1209 commits/s, 1.25 cores, 71 MiB, disk x30.7, boot 0.19 s]
no window, slow-disk: 3611 writes/s 37.7/41.0/42.1, reads 34.8/39.2/41.1, lag 0.3 [0.09+2.96+33.97, 1149 commits/s, 1.33 cores, 74 MiB, disk x27.7, boot 0.19 s]
peak: 3578 writes/s 34.0/36.6/41.6, reads 32.4/35.1/38.9, lag 0.3 [0.06+1.52+32.20, 1173 commits/s, 1.26 cores, 69 MiB, disk x31.0, boot 0.23 s]
slow-disk: 3598 writes/s 38.4/43.9/45.6, reads 34.9/41.4/44.0, lag 0.4 [0.10+3.53+34.19, 1161 commits/s, 1.18 cores, 68 MiB, disk x26.6, boot 0.18 s]
3 x 10000: 30042 writes/s 36.8/43.5/46.5, lag 0.5 [0.42+2.82+32.78, 7731 commits/s, 2.32 cores, 130 MiB, disk x13.2, boot 0.69 s]
rate x1: 100078 writes/s 42.2/94.3/104.5, lag 0.3 [1.96+4.12+35.77, 26574 commits/s, 4.18 cores, 228 MiB, disk x3.2, boot 0.40 s]
Keelbox    246,938 SET/s, p50 15.455 ms, p99 22.831 ms, 23.0 µs of CPU each, 171 MiB
Valkey     164,984 SET/s, p50 19.343 ms, p99 99.903 ms, 23.8 µs of CPU each, 441 MiB
3 x 33000: 99065 writes/s 42.5/63.9/74.5, lag 0.6 [1.30+5.16+35.18, 15450 commits/s, 3.69 cores, 186 MiB, disk x9.0, boot 0.48 s]
steady 3 x 50000: 149852 writes/s 50.3/97.2/116.7, lag 0.6 [2.66+8.80+39.36, 16025 commits/s, 4.23 cores, 177 MiB, disk x8.2, boot 0.46 s]
== 7cfd10a, run 3 (50 s)
peak: 3627 writes/s 35.1/38.3/39.5, reads 33.0/36.8/38.7, lag 0.5 [0.14+0.97+32.62, 1184 commits/s, 1.44 cores, 82 MiB, disk x40.0, boot 0.32 s]
slow-disk: 3631 writes/s 37.9/40.7/44.6, reads 34.6/38.9/41.2, lag 0.3 [0.11+2.29+34.16, 1168 commits/s, 1.53 cores, 158 MiB, disk x38.4, boot 0.28 s]
3 x 10000: 29943 writes/s 396.5/931.8/1133.6, lag 3.2 [16.09+124.58+196.17, 2732 commits/s, 4.74 cores, 424 MiB, disk x8.6, boot 0.30 s]
rate x1: 100033 writes/s 46.7/65.0/74.6, lag 0.4 [9.49+2.62+36.12, 10026 commits/s, 5.33 cores, 333 MiB, disk x2.8, boot 0.33 s]
Keelbox    392,341 SET/s, p50 9.087 ms, p99 16.039 ms, 14.2 µs of CPU each, 203 MiB
Valkey     186,498 SET/s, p50 17.007 ms, p99 78.975 ms, 21.1 µs of CPU each, 438 MiB
3 x 33000: 97278 writes/s 2242.6/5189.6/5849.1, 9664 FAILED, lag 1.7 [33.03+162.70+1864.48, 2696 commits/s, 5.17 cores, 728 MiB, disk x4.7, boot 0.29 s]
== 5a0a490, run 3 (22 s)
peak: 3562 writes/s 34.2/36.4/37.4, reads 32.6/35.2/36.6, lag 0.3 [0.07+1.59+32.05, 1178 commits/s, 1.32 cores, 72 MiB, disk x30.5, boot 11.23 s]
slow-disk: no result; the 40 s limit on this case and the one before ran out
no window, peak: 3631 writes/s 34.0/36.2/40.5, reads 32.6/35.1/38.6, lag 0.3 [0.08+1.27+32.29, 1190 commits/s, 1.36 cores, 88 MiB, disk x29.8, boot 0.19 s]
no window, slow-disk: 3602 writes/s 37.5/39.6/40.4, reads 34.6/38.4/39.7, lag 0.3 [0.10+2.97+33.98, 1175 commits/s, 1.38 cores, 95 MiB, disk x27.4, boot 0.20 s]
3 x 10000: 30159 writes/s 36.7/43.1/46.3, lag 0.4 [0.40+2.84+33.00, 7777 commits/s, 2.34 cores, 120 MiB, disk x13.2, boot 11.15 s]
rate x1: 100294 writes/s 42.7/107.4/128.4, lag 0.3 [2.01+4.20+35.88, 26228 commits/s, 4.12 cores, 191 MiB, disk x3.2, boot 0.45 s]
Keelbox    219,529 SET/s, p50 16.831 ms, p99 29.647 ms, 23.4 µs of CPU each, 197 MiB
Valkey     167,774 SET/s, p50 18.991 ms, p99 91.839 ms, 23.4 µs of CPU each, 440 MiB
3 x 33000: 98785 writes/s 43.0/64.5/74.8, lag 0.5 [1.41+5.47+35.58, 14994 commits/s, 3.71 cores, 197 MiB, disk x8.9, boot 0.44 s]
steady 3 x 50000: 149860 writes/s 52.2/72.8/88.9, lag 1.1 [2.63+8.97+39.58, 15851 commits/s, 4.32 cores, 186 MiB, disk x8.1, boot 0.54 s]
```

### With the steadier pace on the ledger's link

`e5425df` still has the window. It ran on another idle machine of family 25, with no other commit beside it. Its cores waited under 2 s in each run.

```text
peak: 3606 writes/s 33.7/35.7/36.7, reads 32.1/34.5/35.6, lag 0.3 [0.06+1.43+31.80, 1199 commits/s, 1.29 cores, 74 MiB, disk x31.6, boot 0.20 s]
slow-disk: 3583 writes/s 37.9/40.5/41.9, reads 34.4/39.3/40.9, lag 0.3 [0.10+3.50+33.88, 1174 commits/s, 1.18 cores, 67 MiB, disk x27.0, boot 0.19 s]
peak: 3638 writes/s 33.9/36.1/37.9, reads 32.3/34.9/36.4, lag 0.3 [0.07+1.49+31.88, 1204 commits/s, 1.30 cores, 76 MiB, disk x30.8, boot 0.25 s]
slow-disk: 3620 writes/s 38.0/40.8/42.0, reads 34.5/39.4/41.1, lag 0.3 [0.11+3.55+33.91, 1182 commits/s, 1.22 cores, 90 MiB, disk x26.8, boot 0.19 s]
peak: 3579 writes/s 33.9/36.1/37.7, reads 32.3/34.9/36.5, lag 0.3 [0.06+1.53+31.86, 1186 commits/s, 1.31 cores, 73 MiB, disk x30.3, boot 0.16 s]
slow-disk: 3579 writes/s 37.9/40.5/41.8, reads 34.4/39.2/40.8, lag 0.3 [0.10+3.52+33.89, 1170 commits/s, 1.21 cores, 75 MiB, disk x26.7, boot 0.20 s]
```

The same machine gave [the programs' figures](figures-0.3.0.md#programs-on-a-volume) for the web server, `pgbench`, `tar` and a failover. It also ran these, once each:

| Run | Result |
|---|---|
| `keelbox hostile --only greedy --copies 3 --rate 300 --tenants 4 --duration 30s`, seed 3336085779 | No violation. In three episodes the neighbour had no error, a p50 of 34 ms and a p99 of 71, 71 and 72 ms, against a bar of 50. That [counts uploads that take two round trips](greedy-tenant.md#why-the-neighbours-p99-missed-the-bar). An enclave took at most 306 MiB |
| `scripts/bench-programs large-file`, 4 GB | No figure: stopped after 70 s, before all three places were done |
| `scripts/bench-programs --files 20000 git` | No figure: stopped in a clone, at the 110 s that it shared with `untar` |
| `scripts/bench_commands.py` with 1,000 hosts and 133,000 tenants | No figure: `keelbox dev` was not ready after 84 s, with 31 cores busy, and had printed no error |

## Witnesses and cells, in turn with both releases

There were two sittings, each on an idle 32-core machine of family 25 with one disk. The builds ran in turn, three times each. Loads lasted 10 s, or 3 s
for S3, and `SET` made 2.5 million requests. The newer build generated the loads of `scripts/bench`'s cases. Each cell lists the runs in order. A figure is the
p99 in ms unless it says otherwise. No answer was wrong, and no measured request failed outside the faults.

| Case | Bar | `c053320` | `1039504`, in turn with it | `7cfd10a` | `5abc0f8`, in turn with it |
|---|---|---|---|---|---|
| Seconds that the cores waited for the machine's host | | 2, 2, 9 | 4, 8, 2 | 1, 2, 1 | 37, 97, 18, with the faults |
| `peak` | 34.5 | 35.5, 35.9, 35.9 | 38.0, 37.4, 38.3 | | 38.2, 37.9, 37.5 |
| Its p50 | | 33.7, 33.8, 33.8 | 34.2, 34.2, 34.3 | | 34.2, 34.9, 34.4 |
| Its reads | | 34.4, 34.6, 34.7 | 36.5, 35.9, 37.0 | | 36.7, 36.3, 36.2 |
| Its mean sync | | 1.41, 1.46, 1.47 | 1.34, 1.52, 1.30 | | 1.36, 1.70, 1.37 |
| Its mean wait for the ledger | | 31.8, 31.8, 31.8 | 32.1, 32.2, 32.7 | | 32.5, 32.6, 32.3 |
| Its cores on one host | | 1.29, 1.32, 1.27 | 1.22, 1.29, 1.20 | | 1.19, 1.31, 1.24 |
| `slow-disk` | 38 | 40.8, 40.4, 40.8 | 42.6, 42.8, 43.5 | 39.4, 39.6, 42.8 | 43.4, 43.2, 44.3 |
| Its mean sync | | 3.49, 3.48, 3.56 | 3.82, 3.95, 3.87 | | 4.06, 4.04, 3.96 |
| Its mean wait for the ledger | | 33.8, 33.8, 33.9 | 34.5, 34.7, 34.1 | 33.9, 34.0, 34.1 | 34.6, 34.2, 35.0 |
| Three hosts at 10,000 | | 42.4, 41.3, 41.3 | 46.8, 47.3, 44.7 | | |
| At 33,000 | | 62.1, 93.3, 68.7 | 67.3, 68.9, 94.1 | | |
| Its p50 | | 42.5, 42.8, 46.4 | 45.9, 47.1, 47.6 | | |
| One copy at 100,000 | 42 | 96.3, 81.3, 81.8 | 48.8, 53.2, 51.4 | 52.7, 71.1, 60.8 | 51.7, 53.1, 53.1 |
| Its boot after a kill, s | | 0.59, 0.38, 0.39 | 0.53, 0.41, 0.43 | 0.25, 0.28, 0.31 | 0.49, 0.54, 0.58 |
| The boot after `peak`, s | | 0.20, 0.20, 0.22 | 0.27, 0.29, 0.26 | | 0.26, 0.28, 0.27 |
| Quiet tenants in `overload` | 50 | 67.3, 70.2, 76.4 | 78.8, 75.5, 77.7 | | |
| The others' million writes/s | | 1.24, 1.14, 1.14 | 1.05, 1.08, 1.12 | | |
| `SET`, thousands a second | | 274, 254, 274 | 393, 409, 427 | 467, 446, 410 | 428, 392, 393 |
| Valkey's, just after | half | 198, 190, 171 | 187, 187, 198 | | |
| 4 KiB records at 1,200/s, one copy | | 33.7, 34.2, 33.7 | 33.7, 33.7, 33.3 | 33.5, 33.7, 34.1 | 33.8, 33.9, 34.2 |
| 4 KiB `PUT`s at 1,200/s | 2 more | 34.0, 34.8, 34.2 | 34.7, 35.5, 34.6 | 34.6, 34.3, 34.6 | 34.7, 37.1, 36.0 |
| At 20,000/s | | 43.0, 44.4, 47.0 | 43.5, 45.2, 41.3 | 45.9, 55.8, 44.9 | 41.9, 45.4, 49.6 |
| Flat out, thousands a second | | 39.8, 37.0, 39.1 | 33.5, 31.9, 39.5 | 49.2, 42.6, 44.8 | 36.2, 27.0, 31.4 |
| Its p99 | | 97, 103, 96 | 139, 150, 115 | 72, 83, 76 | 127, 198, 153 |

One host at a high rate is much quicker than `c053320`. Three hosts on one machine are slower, at every rate but the highest, where the runs overlap.
At the peak the mean sync is level and the wait for the ledger is longer. No profile was taken, so the cause is not known. `c053320` delays the ledger
inside the enclave and the newer builds do it in a relay, which adds a hop. But one copy at 1,200 writes/s goes through the same relay and is level.
One of `c053320`'s boots at 10,000 writes/s took over 3 s, and was not waited for.

The docs take `hosts`, `overload` and `SET` from `1039504`, and the rest from `5abc0f8`.

### Faults at `5abc0f8`

`scripts/benchmarks/faults.py` ran each case once after each of the three runs above. The second run's machine was the most disturbed.

| Case | Outage, ms | Longest write | p99 | The other hosts' p99 | Unknown fate | Failed |
|---|---|---|---|---|---|---|
| `leader-killed` | 42, 57, 42 | 42, 58, 42 | 38, 47, 39 | 38, 47, 39 | 0 | 0 |
| `leader-hung` | 44, 47, 41 | 45, 47, 41 | 39, 42, 38 | 39, 42, 39 | 0 | 0 |
| `follower-hung` | 41, 64, 49 | 41, 65, 49 | 38, 54, 41 | 39, 56, 44 | 0 | 0 |
| `host-killed` | 309, 315, 312 | 232, 285, 263 | 78, 87, 92 | 74, 91, 80 | 39, 80, 62 | 39, 80, 62 |
| `host-hung` | 712, 734, 703 | 405, 442, 433 | 121, 157, 98 | 60, 69, 46 | 421, 423, 470 | 421, 423, 470 |
| `hung-with-clone` | 650, 718, 741 | 592, 532, 646 | 55, 67, 48 | 49, 57, 43 | 239, 274, 275 | 352, 391, 404 |
| `disk-200-iops` | 198, 145, 175 | 135, 104, 83 | 39, 41, 39 | 39, 42, 39 | 0 | 139, 144, 151 |
| `rolling-restart` | 266, 232, 222 | 180, 194, 180 | 50, 54, 57 | 58, 63, 60 | 1, 0, 0 | 960, 961, 916 |
| `machine-dies` | 924, 926, 963 | 647, 656, 690 | 189, 242, 186 | 164, 139, 131 | 1,944, 1,865, 1,881 | 1,944, 1,865, 1,881 |
| `all-restart` | 3,739, 2,772, 2,805 | 3,678, 2,763, 2,765 | 2,877, 2,314, 2,222 | 3,156, 2,580, 2,529 | 805, 758, 635 | 805, 758, 635 |

These replace one run of each of the following at `000e64d`.

| Fault | Outage | p99 | Target |
|---|---|---|---|
| None | 43 ms | 40 ms | |
| The ledger's leader is killed | 45 ms | 40 ms | a longest write of 50 ms; it was 45 |
| A host is killed | 318 ms | 76 ms | 400 ms |
| Its disk does 200 operations a second, or 20; all its tenants move | 199 ms, 164 ms | 41 ms, 38 ms | a p99 of 45 ms |
| With 12 hosts, all are killed and restarted, and two are cloned | 2.9 s | 2.4 s | 2 s: **missed** |

## Figures of 0.2.0 that were not repeated

These left the docs because the code that they timed has changed. Each is from one run. First, a large tenant.

A 32-core AMD EPYC virtual machine with one ext4 disk, which the ledger shares. The loads began 15 s after the data was
in, while checkpoints were still catching up.

| Case | Measured | Target |
|---|---|---|
| Loading 2 GB into one tenant | 268,000 records/s; single seconds from 0 to 442,000 | an even 300,000 |
| Overwrites in it, for 25 s: p50/p99/p99.9 | 33.4/36.3/38.4 ms | p99 35 |
| Its host's peak memory, and boot after a kill | 568 MiB, 0.17 s | |

With three copies on one disk, beside an upload of 333 MB/s, 4 KiB `PUT`s had a p99 of 55 ms and record writes 66, against a bar of 50.

`scripts/bench-records commands` gave these rates on a busy machine.

| 200 clients with 4 requests each, thousands a second | Keelbox | Valkey |
|---|---|---|
| `SET` | 95 | 109 |
| `SET EX` | 33 | 153 |
| `GET` of keys that expire | 79 | 656 |
| `SET` beside keys that expire | 86 | 90 |
| `HSET` | 51 | 90 |
| `HGET` | 153 | 327 |

Kvrocks took 3,000 to 11,000 of these writes a second, in a shorter run.
