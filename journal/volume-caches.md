# The kernel's caches must not answer for a volume

The direct handles of this page lost bytes, and [one cache](volume-one-cache.md) has replaced them.

## The problem

Output waits for every change that `keelbox run` has seen. The kernel showed programs things that it had not seen. At `c053320`, on Linux 7.3:

| What a program saw | Why |
|---|---|
| Another process's `pwrite`, which a kill then undid | A write fills the page cache first, and is sent afterwards |
| Bytes that had been refused with `ENOSPC` | The kernel keeps those pages |
| A listing without its own new file | `ENOSYS` to `opendir` turns on a cache of listings. By our reading, one listing starts uncached, another completes an older cache, and the first goes on from that |
| Its own stores through a mapping, which a takeover then lost | They arrive only at write-back, 30 s later |
| Zeros from `cp` of a sparse file that it had stored into | `SEEK_DATA` and `st_blocks` are our answers alone |
| Exit status 0, with its stores dropped at the quota | Nobody hears of a failed write-back |

`test_volume_caches.py` has each case, and each fails on that release.

## Writes: direct, or cached and waited for

**Cached, and waited for.** Keep the page cache, and before each barrier `fsync` every file that is open for writing. That takes the inode's lock, so it
waits for a write under way. Reads stay at a microsecond. This was the first plan, and was dropped before it was built, since it cannot refuse a write:
by the time that we decide, a reader may have the bytes. Either the quota is not enforced on writes within a file's size, or a full quota ends the
program. Dropping the refused pages afterwards can also deadlock, as the writer holds the last one locked.

**Direct won.** Every handle that can write gets `FOPEN_DIRECT_IO`, so no page shows a write before we have taken it. Read-only handles and all mappings
still use the page cache. It needs `FUSE_DIRECT_IO_ALLOW_MMAP`, so Linux 6.6, and it needs `open` and `release` to be answered. It relies on two habits of
the kernel, each of which has a test: `mmap` on a direct handle empties the file's page cache, and a direct write drops its pages both before and after.
Only Linux 7.3 was tried. We believe that the second drop came after 6.6, as a fix for the stable series.

Direct writes bring a fault of their own. A page that is mapped between the two drops has the old bytes. If it is stored into, the second drop
writes it back whole, which undoes the write. No timing is needed to see it: a page comes into the cache only by a read from us, so a write-back with no read since
the write is from the old copy, and the write's range is left out of it. Without that, `test_a_store_does_not_undo_a_write_beside_it` fails within seconds.

## Mapped stores

The kernel reports neither `mmap` nor a store. But a page can be stored into only if it was read from us while a read-write handle was open. With direct handles
that picks out little but files that are really mapped: SQLite's `-shm`, and none of PostgreSQL's tables. A program with no such file pays nothing.

Before each barrier, and twice a second, those files are synced. Barriers that come during a round share the next.

| Way to collect them | Verdict |
|---|---|
| `syncfs` | It starts write-back, and does not wait |
| An invalidation notice | It needs no descriptor, but drops the clean pages too, so a large mapping would be read again after each output |
| `fsync` by `keelbox run` itself | Like the notice, it waits in the kernel, unkillably, for our own answer. After `kill -9` that thread would keep `/dev/fuse` open for ever. Reasoned, not tried |
| `cachestat` first | It walks every cached page, where `fsync` of a clean file looks at one mark |
| **`fsync` by the sandbox's first process** | It holds no `/dev/fuse`, and may open a file of any mode |

That process needs a descriptor, and the file may have no name. So the root gets a random name that works for one lookup. The first version used one name for each
file, and lost the volume when a file was mapped a second time: the kernel had remembered that the name was gone. The comparison with a real directory found it.

A hole that has been read into such a page counts as data until the last handle closes. Syncing before `SEEK_DATA` would deadlock, since `lseek` holds the lock that `fsync` takes.

A store over data takes no room, or a full quota would end any SQLite that was opened to delete rows. A store into an empty block that does not fit ends the run.

## `sync` and `syncfs`

Neither reaches FUSE, and both only start the write-back. So a later call could overtake a store, and a crash before any output kept that call alone.
The first test stored 32 MiB in one piece, and passed without a fix: that is 32 writes, and the kernel sends 64 at once, in order. With 4,096 scattered pages the
owner had 0.3 and 1.0 MB of the 16.8 when the next call reached it.

| Way | Verdict |
|---|---|
| `FUSE_HAS_SYNCFS` | This kernel did not offer it, and `fuser` says that a server in a user namespace never gets it |
| A round before each change is sealed | Stores may fill many changes, so a crash between two still keeps the later call without them. Reasoned, not tried |
| A round before each call that changes anything | Each of SQLite's writes would pay for one. A write to a mapped file also holds the lock that `fsync` takes. Reasoned, not tried |
| **A seccomp listener** | The caller waits for one round, and then the kernel carries the call out. Nothing else pays |

Linux allows one listener for a process. Where a container has taken it, the same filter goes in without one, and the two calls fail with `ENOSYS`.
A signal can end the call with `EINTR` in the moment before it is received. The round is then made all the same, since the C library's `sync` reports no error.

## What it costs

**Every figure is from a busy machine**, 32 cores with a load of 20 to 60, so only large differences count. The programs are `scripts/bench-programs --seconds 2
--files 4000 --megabytes 300`, with the columns run side by side. Each cell has every run.

| Case | `c053320` | Now |
|---|---|---|
| Web request with WAL, one client: p50, ms | 33.6, 33.9, 34.0 | 34.0, 34.5, 34.4 |
| 200 such clients: requests/s | 4,339, 4,136, 3,060 | 3,675, 3,292, 2,573 |
| The same with a rollback journal | 1,171, 1,233, 1,630 | 1,204, 1,355, 1,567 |
| SQLite commits/s, with WAL | 12,582, 10,784 | 10,780, 10,199 |
| Untar, s | 0.97, 1.08, 0.95 | 0.86, 0.91, 0.82 |
| Read it back, s | 0.97, 1.00, 1.12 | 1.05, 1.07, 1.21 |
| A second `git status`, s | 0.05, 0.05, 0.05 | 0.06, 0.08, 0.06 |
| A large file, written: MB/s | 365, 226, 400 | 373, 214, 414 |
| `open` and `close`, µs | 3.7, 3.3 | 33, 14 |
| `pread` of 4 KiB on a read-write handle, µs | 1.3, 0.9 | 10, 10 |
| `pwrite` of 4,120 bytes, µs | 37, 28 | 32, 26 |
| Listing 50 names again, µs | 10, 10 | 153, 106 |
| A line's echo with no delay to the ledger, and nothing mapped: ms | 0.54, 0.54 | 0.57, 0.55 |
| The same with 500 clean files mapped | 0.49, 0.52 | 1.1, 1.0 |
| The same after a store, which is now committed | 0.46, 0.62 | 4.6, 4.4 |
| The same after stores into 256 pages | 0.50, 0.62 | 20, 17 |

**PostgreSQL lost the most at first.** It opens every table for reading and writing, so it lost the page cache, and our 64 MiB did not hold its 150 MB. The guess was
that the extra calls would be the cost. It was the misses, each a trip to the owner. Commit `07ad2a5` has the variants.

| `pgbench`, transactions/s | One client | Eight |
|---|---|---|
| `c053320` | 3,069, 1,125 | 8,552, 7,507 |
| Direct, with 64 MiB (in an earlier series, beside 3,234, 2,764 and 9,521, 7,097) | 525, 287 | 1,708, 2,299 |
| A cache of 4 GiB for files from their first direct read | 978, 807 | 5,604, 5,209 |
| **The same from their opening** | 2,353, 991 | 8,364, 8,172 |

The third row still misses on the index, which is written whole before it is first read. The cache may now take an eighth of the memory, or of the control group's. Unlike
the page cache it does not give way, so a database larger than that is read from the owner more often than before.

**A rest of 1 ms between rounds** (`75f8639`) should have spared SQLite some page faults under 200 clients. It gave 3,409, 705 and 2,651 requests/s against 3,255, 356 and 2,857, so it went. On an idle machine [it won](program-speed.md), and is back.

**Not built:** letting the kernel cache a listing while only one handle is open on the folder. It would win back most of the listing's cost, but rests on more of the code that had the fault.

## A punch over holes

An inode remembers 16 holes, and a punch walked the others 32 MiB at a time: millions of steps for a sparse file of 1 PiB, with the caller unkillable. It now asks the owner where the next data is, so
its steps grow with the data. A signal ends it between two steps, with `EINTR`.
