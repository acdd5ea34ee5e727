# Timing the paths beside the main job

The current figures are in `docs/performance-paths.md`. This is how they came about.

## The first figures from an idle machine

At 1fdfd0d, on a 32-core machine that ran nothing else:

| Case | Figure |
|---|---|
| 4 GB `PUT`, three runs | 511 to 522 MB/s, 24 to 29 MiB; with three copies 345 MB/s, 85 MiB |
| Its `GET` | 532 to 654 MB/s |
| 4 KiB `PUT` against a record write, p99 | 35.2 against 34.6 ms |
| 20,000/s offered; flat out | p99 77 ms; 36,000/s |
| A page in 1,000 files and in a million | 3.3 and 4.1 ms |
| Record writes and `PUT`s beside an upload, p99 | 53 and 63 ms; with three copies 115 and 89 ms |
| 1,000 pipelined `GET`s | 14.9 ms, against Valkey's 2.4 |

Everything below was measured on a busy machine. The final code has not been timed on an idle one.

## A download that was slower on an idle machine

The `GET` had reached 1,256 MB/s on an overloaded machine, so the server was an unlikely cause. The client read the
body on the main thread while its connection ran on a worker, so each piece waited for another thread to wake. With both
on workers, the same server went from 816 to 1,286 MB/s. That mends the measurement, for SeaweedFS too. It is no gain in
the product.

## Neighbours of an upload

My first guess was the size of the upload's syncs: four stagers, each with 4 MiB. A probe that appends and syncs beside a
plain writer of 500 MB/s agreed, with a p99 of 8.0 ms at 4 MiB and 3.6 ms at 1 MiB. But in five pairs of real runs the
record writes' median p99 went only from 56 to 52 ms, and the `PUT`s' got worse.

The upload replaces one object, so it also frees 512 MiB a second, on a file system mounted with `discard`. I made the
removals free by keeping a hard link to each segment. The p99 fell to 35 to 48 ms, from 46 ms and up in the runs between.
So dead segments are now removed one at a time, each followed by a pause four times as long as it took. Six pairs of
3 s runs, in turn, at a load of 25 to 37:

| p99, median and range | Before | Paced removal, and syncs of 1 MiB |
|---|---|---|
| Record writes | 48 ms (42 to 51) | 45 ms (40 to 49) |
| 4 KiB `PUT`s | 54 ms (46 to 61) | 47 ms (42 to 50) |

The ranges overlap, and I could not separate the two changes. The upload's rate did not move. The price is that a
tenant's next checkpoint waits for its pauses. Removing nothing is still about 8 ms better, so using dead segments again
is the next thing to try.

With three copies on one disk the bar is still missed. Limiting a mirror's batch to one chunk for each sync showed
nothing in two pairs of very noisy runs, and was dropped.

## Pipelined reads

A transaction could read 64 blocks from the page cache in place. A batch of 128 `GET`s often needs more, and then ran
twice more, once on eight other threads. The budget is now in bytes, with the same worst case, and covers about 200
short blocks. In five rounds of 1,000 `GET`s on fresh data, the time went from 9.1 to 19.3 ms to 7.8 to 9.2 ms, and the
enclave's CPU time in the first three rounds was halved.

With nearly every value cached it is still 5 to 7 ms. Before the change, `Node::search` and the cache's lookup were 29% of
the profile, and hashing and decryption 6%. That looks like waiting for memory. It was: a cached `GET` misses the
processor's caches well over a dozen times, by a count from the code. Four changes followed. Times are on 12 shared cores
with the files in memory, read as if from the page cache; the rows were measured at different loads.

| Change | Before and after, ms |
|---|---|
| Touch a whole leaf before searching it (b79c099) | The search fell from about 24% of the samples to 18%. The times were within the noise |
| Find the end of a scan's prefix by halving (5e45317) | Comparing each key with an empty prefix was 9% of a scan's samples |
| Ask the ledger before a long read runs (76b5e35) | A cached `MGET` of 100: 0.71 to 1.06, then 0.56 to 0.59. No gain for a pipeline |
| Read a batch's keys on up to four threads (5d0fc1d) | 1,000 `GET`s: 4.7 to 5.1, then 2.6; cached, 2.7 to 2.9, then 2.0 to 2.1. `MGET`: 0.63, then 0.40 |

The guess that one thread could close the gap was wrong. On an idle machine with a real disk, the first three took 1,000 `GET`s only
from 11.9 ms to 10.6 and 11.7, beside Valkey's 2.9. With the fourth it is 6.1, on another such machine, beside 2.8.

Asking early keeps R8 as written: the check is begun after the request arrived, and the reply still waits for the version that
it saw. The chain's model has that order too, and `a_read_may_be_confirmed_before_it_runs` searches it.

The other threads cost a lone client 18% more processor time a key. With 50 connections of 128 `GET`s each, two runs gave 1.26 and
1.14 million a second against 1.04 and 1.41 without, and a p99 of 14 to 15 ms against 10 to 12. Seven threads were no clear gain over three.
Rehearsing on other threads and then running again was not built, as it does every search twice. Key prefixes beside a node's
offsets, and looking up keys level by level, are still untried.

The Rust API's figures fell when they were taken again, on another machine: putting a record from 143,000/s to 114,000, and reading
a stream from 5,600 MB/s to 2,450. In turn on one machine, with the files in memory, 714c1ca and this code gave 304 and 342 against 357 and
350 thousand puts, and 5,168 and 5,056 against 4,856 and 4,798 MB/s. Reads of small files were lower: 67 and 77 against 44 and 62 thousand.

## Small reads in large files

Not changed. Extents of 16 KiB take 0.46 ms off a 4 KiB read, beside a ledger round trip of 30 ms, and make streams 5 to
13 times slower. So they are no better as a default. The cure is still a value that can be verified in parts.

## The sweep of abandoned uploads

Its look was an ordinary transaction, so each idle tenant asked the ledger once an hour. Dropping the reply unread does
not help, as it is admission to the gate that asks. The look is now `Session::dry_run`, which never reaches the gate.
That is safe because nobody is told the result, and each removal is a transaction that checks again.

## Left as they are

A page in a million files costs about 1 ms more than in a thousand, and no more than in 100,000. The small case lists the
same page every time, from the processor's cache, which may be all of it. At 20,000 `PUT`s a second the p99 is twice the
floor. Neither was profiled.

## After shares, and the new front end

Timed at cc212a1 on an idle machine, one run each, beside the first release's figures from another machine of the same kind.
SeaweedFS gave nearly the same on both, so the differences are ours.

| Case | First release | cc212a1 |
|---|---|---|
| A 4 GB `PUT` | 591 MB/s | 382 MB/s |
| Its `GET` | 1,411 MB/s | 889 MB/s |
| 4 KiB `PUT`s, flat out | 56,000/s | 31,900/s |
| A page in 1,000 files | 1.2 ms | 2.7 ms |
| A pipeline of 1,000 `GET`s | 6.1 ms | 12 ms |
| A stream written in extents of 16 KiB | 207 MB/s | 959 MB/s |

**Streams.** To charge MD5 to its tenant I had moved it from a thread into a sliced task, and expected it to run beside the receiver.
382 MB/s is about what the two give in turn on one core, and the runtime runs a woken task on its waker's worker. So 76a9fee hashes on
a thread again, within the tenant's turn at long work, and reads windows of 1 MiB on the disk's threads. Medians of four runs in turn, on a
busy machine:

| MB/s | First release | Tasks (715a5fb) | Threads (76a9fee) |
|---|---|---|---|
| `PUT` | 414 | 339 | 428 |
| `GET` | 670 | 530 | 585 |

The `PUT` is back. The `GET`'s ranges overlap, and it may still be slower. The connection's buffer also fell from 128 to 32 KiB, which is
untested as a cause. The fall in small `PUT`s and in pipelines was not profiled. The other figures in the manual are from before 76a9fee.

**Ranges.** Among sizes that nothing had been tuned to, the worst gap was a read of 4,000 B, which decrypted a whole MiB. Small extents
had been too slow to stream, but only because each was staged by itself; staging a MiB of them in one write cured that. With extents of
128 KiB (715a5fb), two runs each on a busy machine gave 3,104 and 3,005 ranges a second, against 1,392 and 1,301. They are used for an
object's first 4 GiB only, so that the transaction which completes 64 GiB stays near its old size.

**Listings.** In a million files, comparing and looking up keys of the unfolded commits led the profile: a scan took 1,000 rows from
them, of which few lay in the page. It now takes an eighth at first (e6628f1). On a busy machine, side by side, the first release took
3.5 and 5.3 ms for a page in a thousand and in a million, and this code 2.9 and 4.9. That is no cure. The small case is one page that stays
in every cache, and the large one meets each node for the first time.

**The sweep** asks the ledger again; [the new front end's notes](s3-one-parse.md) say why.
