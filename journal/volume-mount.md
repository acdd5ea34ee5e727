# A volume's mount and caches

## The problem

A program on a volume should run as fast as on gocryptfs. No call waits for the ledger, so what is left is FUSE itself.

The first guess was that our own work would matter. It does not. On an idle virtual machine a WAL commit, which is three writes, took 250 to 440 µs.
On the same kind of machine with every core busy it took 90 to 120 µs, as no processor had to be woken. So the cost of a call is two wake-ups, and
the aims are fewer calls and fewer wake-ups.

## The trials

Commit `3c55de0` has every variant behind a `KEELBOX_TRY_` variable. The figures are from `scripts/bench-programs`, with 4,000 files and loads of
1 s, on a virtual machine of 32 cores that ran nothing else, built without link-time optimisation. Each is one run. The machine's host was busy: the
chosen design gave 1,029, 7,816, 1.44 and 1.32 in this series, and 612, 3,951, 2.58 and 2.06 three minutes later. So only large differences count.

| Variant | SQLite commits/s | With WAL | Untar, s | Read back, s |
|---|---:|---:|---:|---:|
| Four threads that sleep (the first version) | 711 | 3,950 | 2.30 | 1.34 |
| One thread that sleeps | 395 | 2,266 | 3.83 | 1.42 |
| Two threads that spin for 200 µs | 577 | 3,558 | 2.41 | 1.69 |
| **One thread that spins for 200 µs** | 1,029 | 7,816 | 1.44 | 1.32 |
| The same, with no names or attributes kept by the kernel, and `open`, `flush` and `fsync` answered | 407 | 3,023 | 3.24 | 5.78 |
| The same, with a change for each call | 708 | 3,646 | 2.04 | 1.45 |
| The same, with the kernel's writeback cache | 1,459 | 10,081 | 1.71 | 1.41 |

**Threads.** In the later series, 200 web clients with WAL got 2,851 requests/s from the thread that spins and 1,906 from four that sleep.
Spinning helps only with one thread, since the kernel wakes a sleeping reader though another is polling. A first try spun for 50 µs with
two threads and gained nothing. One thread is enough because a call that must wait moves to the runtime. With eight `pgbench` clients it gave 5,466
transactions/s against four threads' 5,248. It lost on a cold `git status`, which looks files up in parallel: 0.52 s against 0.24 s.

**The kernel's caches.** Keeping names and attributes for ever is right with one writer, and is worth two to four times. `open`, `flush`, `fsync` and
`create` are answered `ENOSYS` once, after which the kernel stops asking. A file that is unlinked while open lives until the kernel forgets its inode.
That let the kernel show bytes that we had not seen, so `open` and `create` are now answered: see [volume-caches](volume-caches.md).

**The writeback cache** is the quickest for SQLite, and loses all the same. A write reaches us only at `fsync`, so a barrier would miss it, a crash would
not leave a prefix, and `ENOSPC` would come late.

**Coalescing** was 1.4 to 2.1 times quicker in the table, which is no more than the noise, and it can only send less. Behind a published port it made no clear difference: 2,851 requests/s
against 2,622 with WAL, and 508 against 733 with the rollback journal.

**Not built:** running our thread on the caller's own processor, which would remove both wake-ups. It needs the idle scheduling class, or the caller is moved
to another core when we answer, and a thread in that class starves beside a busy program. FUSE over io_uring has a queue for each processor, but `fuser` lacks it.

What is left for each untarred file is a lookup, a `mknod`, two writes, three `setattr` and two `getxattr`. The last two are the kernel asking for
`security.capability`, and go only if a filesystem has no extended attributes at all.

## Our own caches

- **Rows** are cached with the gaps that are known to be empty. So "no such file", a listing and a new file need no fetch, and a miss brings 128 neighbours.
  Entries are keyed by a hash of the name, which gives listings a stable offset and needs no handle on the directory.
- **Bytes** are mostly the page cache's job. Ours holds what has been read ahead, and partly written pages, which the kernel does not keep.
- **Small files** bring in the 64 around them on the second miss. The gain is not proven: reading back took 2.04 s without it, and 1.32 to 2.06 s with it.
- **Large files** gave 288 to 396 MB/s written and 300 to 359 MB/s read cold, in 155 MiB. The kernel reads 128 KiB ahead, one request at a time, so a cold
  read pays the wake-ups eight times a MiB. As root, `keelbox run` now raises that to 1 MiB; these figures are from before.

On the owner, a fetch first read each extent in a blocking job of its own, and 40% of its samples were in the scheduler. It now reads them inside its
transaction, in one job.

## The size of an extent

The owner's processor time for a file of 600 MiB, with three copies, on a busy machine. Each size was a change of `EXTENT_BYTES`.

| Extent | Write, s | Cold read, s | 2,000 scattered reads of 4 KiB, s |
|---|---:|---:|---:|
| 4 KiB | 4.45 | 4.23 | 0.49 |
| **16 KiB** | 3.87 | 2.98 | 0.45 |
| 64 KiB | 3.77 | 3.15 | 0.38 |

Most of the scattered reads at 16 and 64 KiB hit the region's cache, so that column says only that 4 KiB is no quicker. With a cold cache, 16 KiB read
15.4 kB from disk for each 4 KiB. A write of 4 KiB stored 16.5 kB when it first split an extent, and 4.3 kB from then on. So 16 KiB is the smallest size that costs a stream nothing, and
a cold read or a first overwrite of 4 KiB pays four times its bytes. The size is no part of the format.

## Earlier runs of the programs

The manual has later runs of these cases. The first four rows are from an idle machine. The others are from a busy one, where `pgbench`
on a volume was quicker than it later was on an idle one; that is not explained.

| Case | Volume | gocryptfs | Bare disk |
|---|---|---|---|
| Web request, one client, rollback journal: p50 and p99, ms | 34.8, 36.4 | 5.4, 7.1 | 1.2, 1.7 |
| The same with WAL | 33.5, 34.9 | 1.0, 1.8 | 0.5, 0.7 |
| 200 such clients, rollback journal: requests/s | 745 | 202 | 891 |
| The same with WAL | 3,467 | 1,187 | 3,289 |
| `pgbench`, scale 10, one client and eight: transactions/s | 2,889, 7,456 | 332, 2,172 | 502, 3,978 |
| Untar 10,000 small files, and compare them after a new start: s | 4.1, 4.6 | 44.4, 5.1 | 0.56, 0.12 |
| The tenant's host is killed under eight clients: the longest wait, s | 0.25, with no error | | |
