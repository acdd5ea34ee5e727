# Where a program's time goes

## The problem

Three bars were missed: 200 clients of SQLite, with a rollback journal and with WAL, and a large file's cold read.

## A call is a wake-up

A commit with a rollback journal makes 21 calls, counted with `perf record -e fuse:fuse_request_send`: ten writes, two reads, and one each of `lookup`,
`getattr`, `create`, `getxattr`, `setattr`, `opendir`, `releasedir`, `release` and `unlink`. A machine with a load of 60 made
2,800 such commits a second, and an idle one 1,000. So a call takes about 50 µs when the caller's processor has gone to sleep, and 3,000 requests a second would need 10.

Commit `405e4c2` has the variants, behind `KEELBOX_TRY`. Each cell has three runs of `scripts/bench-programs web sqlite --seconds 1`, in turn on an idle virtual machine
of 32 cores, built without link-time optimisation.

| Variant | One client, journal: p99, ms | 200 clients, journal | 200 clients, WAL | Commits/s, journal |
|---|---|---|---|---|
| As it was | 36.1, 37.5, 37.0 | 792, 737, 715 | 2,311, 2,364, 2,098 | 1,116, 1,027, 979 |
| A thread of the idle class spins on the caller's processor | 42.1, 39.2, 43.1 | 1,028, 637, 603 | 2,434, 2,508, 2,453 | 1,298, 1,364, 1,257 |
| The same, and it yields | 37.7, 37.9, 37.1 | 852, 782, 780 | 2,456, 2,374, 2,346 | 1,145, 1,183, 1,079 |
| The FUSE thread follows the caller, in the idle class | 38.2, 37.1, 38.0 | 448, 441, 435 | 1,369, 1,240, 1,176 | 641, 669, 529 |
| **A rest of 1 ms after a round of write-back** | 38.2, 39.1, 37.7 | 709, 711, 724 | 2,765, 2,459, 2,827 | 875, 931, 1,005 |

I expected the spinning thread to triple the rate. It gave a quarter, for one more core and a worse p99. Following the caller was the design that
[volume-mount](volume-mount.md) had left unbuilt, and it halved the rate. In both, the kernel still chooses where the caller wakes, and we did not check where that was.
The program's own affinity is not ours to set, since it would change what `nproc` says.

The rest had been dropped once, on a busy machine's figures. A rollback journal maps nothing, so the rest cannot touch those columns, and they show the noise.

**Listings** gave the kernel every entry's attributes again. Leaving out those that it holds took 50 names from 118, 123 and 124 µs to 115, 79 and 73, on a busy machine.
`open`, and `pread` on a read-write handle, are one wake-up each. Only a cache of the kernel's could remove that, and [those gave wrong answers](volume-caches.md).

## A cold read was page faults

Reading 838 MB cost the owner 3 s of processor time, with 413,000 page faults, all in `memmove`. The first guesses were jemalloc's threshold for huge allocations and its decay.
Turning either off left 700,000 or more of a run's 830,000 faults. The cause was `vec![0; len]`: jemalloc zeroes a large buffer by giving its pages back to the kernel.
A fetch made two such buffers, one in its dry run and one in the real run.

Now a view's bytes are appended to an empty buffer, a read from the disk zeroes its buffer itself, and a fetch of over 256 KiB is read after its transaction, as S3 does.

| 600 MB written and read, all processes | Before | After |
|---|---:|---:|
| Page faults | 799,000 | 383,000 |
| Calls of `madvise` | 8,865 | 1,172 |

TLS also read the client's socket once for each record. A buffer of 256 KiB took 838 MB from 59,000 reads to 6,700, and from 1.58 s of processor time to 1.47.

The benchmark itself was at fault too. Its Python reader made three new buffers for each MiB, which took 1.8 s for 838 MB. It now uses its buffers again, so
its figures cannot be set beside earlier ones.

## A listing page in a large tenant

[other-paths](other-paths.md) blamed the tree's nodes. A profile of 200 pages in 400,000 files showed little of them. It showed the commits that are not folded yet:
each of their rows was found in an ordered set, and then looked up again in a hash index, with several cache misses. That was 173 of 733 samples, with the comparisons of keys.
The ordered set now keeps each entry's position. A scan's second round also took up to a whole page of recent rows, and now takes the share that the first round found.

## In turn with the last release

One run each, on an idle virtual machine of 32 cores. The S3 client was a development build.

| Case | `c053320` | `36e904e` |
|---|---|---|
| Web request, journal and WAL: p99, ms | 36.8, 35.5 | 36.8, 36.0 |
| 200 clients, journal and WAL: requests/s | 762, 3,584 | 693, 2,826 |
| SQLite, journal and WAL: commits/s | 1,009, 7,115 | 1,028, 7,499 |
| Valkey: SETs/s | 235,000 | 250,000 |
| `pgbench`, one client and eight | 895, 5,844 | 660, 5,082 |
| `git clone`, cold `status`, warm `status`: s | 3.5, 0.81, 0.05 | 3.3, 0.81, 0.09 |
| 4 GB, write and cold read: MB/s | 298, 310 | 421, 428 |
| S3 stream, `PUT` and `GET`: MB/s | 498, 691 | 505, 1,054 |
| A page in a thousand files and in a million: p50, ms | 2.86, 3.27 | 2.19, 3.12 |

WAL, `pgbench` and a warm `git status` are slower, most likely the price of [caches that cannot answer wrongly](volume-caches.md). The listing's gap did not close: the small case gained more
than the large, and a second pass is nearly as slow as the first. So the lookups were not the whole cause, and the rest is not isolated. A cold `git status` takes twice as long as on gocryptfs, and was not profiled.
On a busy machine, a development build untarred 50,000 files in 9.2 s against gocryptfs's 161, and read them back in 19.2 s against 16.7.
