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

## The baseline and the first round, in turn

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
