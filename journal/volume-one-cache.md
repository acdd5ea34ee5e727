# A file has one cache

This replaces the direct handles of [volume-caches](volume-caches.md).

## The problem

At `fd6e830`, handles that could write bypassed the page cache, while mappings and readers used it. So a file had two caches, and Linux does not keep them in step.
A `read` into a mapping lost up to 1 MiB, a store undid a punch or a write beside it, and a reader that followed a log got zeros. The collecting of stores had faults of its own: it ran out
of descriptors, broke leases, overwrote times that had been set, and kept deleted files alive.

## The judge

`tests/clients/volumes/storm.c` has four workers write, store, read into mappings, punch, zero, truncate and drop caches in two files, with several workers to each page. Each owns its cells, so every
result is known whatever the interleaving. It runs with its workers spared, with one killed every 10 ms or so, and with the whole run killed or taken over. The last bytes must be those of ext4, and after a
crash each byte must be no older than what was printed. `test_volume_races.py` has the single faults.

## Three designs

| Storms that lost or invented bytes, on Linux 7.3 | Workers spared | Workers killed | Run killed |
|---|---|---|---|
| `fd6e830` | not run | 2 of 2 | 2 of 2 |
| Two caches, mended | 5 of 5 | 5 of 5 | 5 of 5 |
| One cache, written through | 0 of 5 | 1 of 5 | 1 of 5 |
| **One cache, written back, on a synchronous mount** | 0 of 10 | 0 of 10 | 0 of 10 |

Workers are killed in the last column too, and each of its storms is three crashes.

**Two caches, mended** (`volume-two-caches.patch`, on `4954690`). Readers go direct too, a punch is left out of stale pages as a write is, a punch ignores signals, and a time that was set stays.
Leases, descriptors and `df` were left alone, since their fixes suit any design. It still failed each storm within 805 steps, and lost bytes that were read into a mapping. By our reading that cannot be mended: a direct read pins its
destination, and any `mmap` of a direct handle throws the pinned page out of the cache.

**Written through** (`volume-write-through.patch`, on `e68c481`). This was the plan. A write fills the pages and then calls us, and each barrier waits for the writes under way. It has exact ranges, fine times and an
exact `ENOSPC` for appends. But a writer that is killed while its call is still queued takes the call away with it, and its pages are not dirty. Others then read bytes that never arrive. We are not told of the file or the range: there is only a gap in
the calls' numbers. Linux 6.12 also marks those pages as not read, which by our reading would lose the stores in them.

**Written back won.** With `FUSE_WRITEBACK_CACHE` a write only makes pages dirty, and a write-back cannot be taken away. Alone, that would let a rename overtake a write, and programs have been promised a prefix of their calls. So
the mount is `sync`. A commit of SQLite makes as many calls as before, counted with `strace`: 22.1 against 22.0 with a rollback journal, and 2.3 against 2.0 with WAL.

## What the winner needed

| Trouble | Answer | Left aside |
|---|---|---|
| A write shows before we hear of it, so it cannot be refused | The kernel asks for expired attributes before a write, and fails the write with our error. They expire only when room is short. `/proc/PID/syscall` tells a write from a read, and its length | Failing the write-back leaves the size grown. Expiring only the mode tells writes from reads without `/proc`, but gives no length, and a `chmod` undoes it. Both reasoned, not tried |
| The kernel zeroes a punched page after our answer, and a write-back in between has the old bytes | Leave the range out of write-backs, and have the pages dropped before the answer. Without it, 2 storms of 3 fail with no kills | A notice from `keelbox run` could drop just the range, but would hang for ever after `kill -9` |
| Only reopening the file drops mapped pages, and it drops all | First `fadvise` and `cachestat`, which is enough for a file that is not mapped there | |
| More files than descriptors | Further threads, each with a table of its own | Opening them anew in each round would break leases |
| Our handle blocked a lease, or broke it | It is opened for neither reading nor writing, and `F_SETLEASE` waits for a round | |
| A lookup in the root can wait for an `unlink`, which waits for the punch, which waits for the lookup | The names that the syncer opens are in a folder of their own | |
| Linux 6.12 unmaps without waiting for the write-back, and the mount ends with the sandbox. By reading | The first process kills the others, and asks for a last round | |
| `df` ran ahead of the kernel's letting go of a file, and of the owner's freeing it | It waits for both | |

A probe tries five habits of the kernel at each start, on a mount of one file, before the volume is taken over. No kernel that we tried fails it. Its test makes `fdatasync` do nothing.

## Three races that looked narrow

They were first known only by reading. A program aimed at each one hit it within seconds, on Linux 7.3. The fixes were not run on another kernel.

| Race | Before | Answer | After |
|---|---|---|---|
| The kernel zeroes the edges of a punch after our answer, and leaves them clean. A store that was written back just before was kept, though the page showed zeros | Up to some hundreds of 1,500 punches. Closing our own handle probably supplied most of the write-backs | An edge that has been written to is read back through the cache, before the next barrier or punch | 0 of 3,000 |
| The first write to a set-id file is written through, so a kill left bytes that showed and never arrived | 16 and 20 of 600 kills | The write asks for attributes first, and we take the bits away then | 0 of 600 |
| `O_DIRECT` into a mapping, while that file is truncated | A deadlock that `kill -9` did not end. Our answer waited for a page's lock, whose holder waited for us to take its write-back | No `FUSE_ASYNC_DIO`, so the reader locks its pages itself. Direct reads by `io_submit` now go one at a time | No deadlock, but see below |

For the edges, two other ways were weighed and not built. `FUSE_NOTIFY_RETRIEVE` by our reading also hands over pages that have not been read yet. Making the page dirty again would change the file's time.

## What it still gets wrong

This is as of 0.4.0. [B27](bugs/B27-direct-read-into-a-mapping.md) and [B28](bugs/B28-shown-and-not-stored.md) say what has changed since.

- **A kill can fail another process's call.** The next section says why. The stored time can then also be a little older than the one that was shown.
- **`O_DIRECT` into a mapping loses bytes if that file is truncated or punched meanwhile.** Under truncations each millisecond, 0 to 908 KiB of 16 MiB never showed. The kernel pins the pages before it calls us, and a truncation drops
  them all after our answer, pinned or not. We cannot make such a read buffered, and refusing `O_DIRECT` would stop databases that never map.
- **Times move in ticks,** as on ext4 before Linux 6.13. pjdfstest now naps for 11 ms and not 1, as its manual says for such a filesystem.
- By reading, an edge whose page is dropped before it is read back, by a truncation or for lack of memory, can still show zeros and then the store. And a write to a set-id file is still written through
  if a `chmod` overtakes it, if it is a copy into a handle that can also read, or if the file is set-group-id without the group's right to execute and the writer is not in that group.

## Why a kill fails another's call

`fuse_vma_close` and `fuse_flush_time_update` send the file's times in a `SETATTR` that is not forced, and give its result to `mapping_set_error`. For a caller with a fatal signal, `request_wait_answer` takes the call off the
queue and gives `EINTR`. Each open description reports that once, at its next sync, and on this mount every write syncs. The same call sets `AS_EIO`, which a later `munmap`, `fallocate` or `close` picks up as `EIO`.

| Way out, all by reading | Why not |
|---|---|
| Take the call off the queue sooner | A caller that is killed while it waits for its pages withdraws the call as soon as it has queued it |
| Keep the times clean | With a write-back cache no regular file gets `S_NOCMTIME`. `lazytime` does not hold back a write-back that waits |
| Use up the error first | Each description has its own cursor. We could sync the program's through `pidfd_getfd`, but we are not told of the error, so we would come late |
| Hold the kill back | It may come from outside, from `exit_group` or from lack of memory |
| Mount without `sync` | Calls lose their order, and `fsync` still reports it |
| Repeat the write for the program | Every write would have to stop in the sandbox |

The cure is for Linux to force that call, or not to record its `EINTR`. Until then the storm excuses `EINTR` and `EIO` only on a file on which a worker has been killed inside `munmap` or `fallocate`. It does not repeat the write,
checks the bytes all the same, and counts as an expected failure. Another storm kills workers everywhere but there, and allows no error at all.

## Two promises that a mapping cannot have

**A prefix.** Let a program store into page A, then B, then A again. The kernel tells only that both are dirty, and copies each at a moment of its own. Neither order of the two is sure to be a
state that the program had. Only stopping every process, and storing all dirty pages in one change, would give one. A change has at most 4 MiB, and a mapping has no limit. So the prefix is promised of calls, and of
the stores before an output or a sync.

**`ENOSPC`, never later.** FUSE's server hears of a store only when its page is written back, after others may have read it. The one call before that is the page's read, which looks the same for a load, and reading must always work.
So a store that does not fit ends the run. So can a call that fitted, if over 192 MiB of its room is then taken by others or by a lower quota. That case could be closed by having the owner set quota aside for each open volume,
which was not built: it would refuse records and files while the quota has room.

## On other kernels

[The later runs](volume-kernels.md) have a page of their own.

`scripts/test-kernel` boots one of Debian's kernels under qemu, with no acceleration and with a fleet inside. The storms there had 500 steps and not 2,000, as they run so slowly.

On Debian's 6.12.57, nine storms lost nothing at `e68c481`, three of each kind, and three more after the punch was narrowed. The single faults, `test_volume_caches.py` and `test_volume_sync.py` pass.
The program that showed the stale page printed 36 and stored 35 under `fd6e830`, and its reader got 30 zeros. Now it prints and stores 3,000, and the reader gets none. On 6.18.5, two storms and four of the single faults pass. The losers were not run on either, and Linux 6.6 was not tried.

## What it costs

`scripts/bench-programs --seconds 1 --files 3000 --megabytes 500`, as of `e68c481`, in turn on an idle virtual machine of 32 cores, built without link-time optimisation. Each cell has three runs.
A p99 rests on about 57 requests, so it is nearly the worst of them.

| Case | Two caches, mended | Written through | **Written back** |
|---|---|---|---|
| Web request, one client, journal: p99, ms | 37.8, 37.2, 37.3 | 38.1, 37.6, 38.3 | 37.2, 38.0, 38.8 |
| The same with WAL | 35.4, 37.1, 36.2 | 36.4, 36.2, 36.5 | 35.6, 36.1, 36.3 |
| 200 clients, journal: requests/s | 785, 722, 756 | 628, 642, 608 | 748, 638, 670 |
| The same with WAL | 2,652, 2,583, 2,683 | 2,490, 2,252, 2,304 | 2,764, 2,405, 2,726 |
| SQLite, journal: commits/s | 1,271, 1,001, 1,060 | 858, 856, 671 | 943, 825, 963 |
| The same with WAL | 8,470, 7,478, 8,105 | 5,474, 5,182, 4,691 | 5,581, 5,579, 5,340 |
| Untar, s | 1.12, 1.17, 1.14 | 1.29, 1.27, 1.43 | 1.32, 1.41, 1.32 |
| A large file, written: MB/s | 332, 329, 347 | 318, 341, 317 | 367, 347, 332 |
| The same, read cold | 269, 225, 232 | 317, 304, 291 | 361, 306, 300 |
| The most memory for it, MiB | 502, 502, 501 | 129, 125, 125 | 128, 126, 134 |

`fd6e830` itself was not timed beside these. A request still costs one round trip. A loop of small writes loses up to a third, with either design of one cache, though it makes no more calls. On a busy machine the caller's time in the kernel about doubled; the cause is not isolated.
Opening and closing the journal in each round was the guess for the 200 clients. But a rest of ten times the round's length, up to 4 ms, gave 665, 664 and 641 requests/s, so it went.
A start took a median of 236 ms against 176 at `fd6e830`, with a development build against a release on a busy machine, so the probe's share of that is not known.

