# Fewer reads

## The problem

A common cloud volume does 3,000 operations and 125 MB a second. With tenants that outgrow memory, 0.8.0 read about 2,200 times a second at the peak, and 4,160 while it cleaned. A burst
asks for three times its requests' share. From reading the code, we blamed three things: a `SET`'s lookup, chores that read block by block, and a connection's cold commands running in turn.

## Whose reads they are

This is 0.8.0 in the cell of `host-disks` (2 GB, 399 tenants, a cache of 16 MiB, a twentieth in the page cache). The loads ran in turn for 15 s each, once.

| A host's load, a second | Disk reads a second |
|---|---|
| 1,200 `SET`s | 168 |
| Half of them with a lifetime | 148 |
| And 1,200 `GET`s | 934 |
| And a tenth of the writes as objects | 950 |

So five reads in six are a `GET`'s leaf or value, and lifetimes add nothing visible. This cell flatters `SET`: its preloaded keys have no lifetimes, so `KeyMeta` is small, and it is too young to clean much.

## What was built

| Change | What it does |
|---|---|
| Leaves together | A fold's step works out from the branches' filters which leaves it will need. Those within 32 KiB of each other are read as one piece. So are a sweep's |
| Hauls | A sweep gathers up to 8 MiB of entries, copies their values in the order of the disk, and then folds the new pointers |
| No leaf for a `SET` | The prefetch read a leaf for each pipelined `SET` that the command never used ([B2090](bugs/B2090-a-pipelined-set-read-the-leaf-of-its-key.md)) |
| Side by side | Two cold keys are fetched at once, where it took five. A cold command also fetches for the next seven that wait behind its batch |

The counts below are calls to a disk in memory, from the seeded tests in `crates/region/tests/region/reads.rs`. The tenant has 40,000 values of 500 bytes. A real kernel's cache and its own
reading ahead would hide some of the calls.

| Reads, and MB read | Neither | Leaves together | Hauls | Both |
|---|---|---|---|---|
| Folding 10 writes | 18; 0.07 | 17; 0.10 | 18; 0.07 | 17; 0.10 |
| Folding 100 | 105; 0.4 | not run | 105; 0.4 | 46; 1.1 |
| Folding 500 | 353; 1.5 | 31; 2.3 | 353; 1.5 | 31; 2.3 |
| Folding 40,000, and cleaning | 9,242; 9.4 | 8,191; 14.2 | 1,898; 18.8 | 286; 19.2 |

Chores thus read twice the bytes in a thirtieth of the calls, and write the same (9.1 MB, and now 9.0). Leaves are neighbours only if a fold touches about one in ten, so a short tail over a tenant of several GB gains nothing.
The test `churn` took 6.8, 5.6 and 6.6 s of processor without both, and 6.3, 6.8 and 6.7 with them, on a busy machine.

Fetching ahead for 200 cold `SET`s took 176 reads, and now takes at most 4.

**The whole cell gains little.** These are `host-disks --cell-size 2GB --seconds 20`, alternately with all four changes off and on:

| Reads a second | Off | On |
|---|---|---|
| NVMe | 436, 864, 846, 743 | 845, 806, 729, 860 |
| Cloud | 870, 768, 962 | 772, 804, 790 |

The ranges overlap. The machine had up to four times as much work as cores, so the p99s (64 ms to 17 s) say nothing, and the run with 436 was starved. **What fetching side by side does for waits is therefore not measured.**
Five runs had 1 to 19 failed requests just after the restart, two with the changes off and three with them on. The two that we looked into had `FENCED`. In the one whose logs we kept, the changes were off and hosts were handing tenants back.
A later hand-back gave `FENCED` only if the load had objects, and on 0.8.0 too: [a move fails the uploads that are under way](bugs/B71-a-change-of-mirrors-voids-uploads.md#open-again).

At first each tenant's haul had its own limit of memory, and [together they passed the host's cap](bugs/B2150-tenants-that-cleaned-at-once-passed-the-memory-cap.md).

## What was not built

**A `SET` that reads nothing.** It still looks in `KeyMeta` if its database has any. The filters answer for a key with no lifetime. For 100 cold keys that had one, it took 116 reads. We considered:

| Design | Why not |
|---|---|
| Overwrite `KeyMeta` blindly | The old row of `Due` stays, and `DBSIZE` counts expired keys by those rows. A replaced collection's number goes with its header, so its members would never be freed |
| Write a marker, and let the sweeper finish the `SET` | The read is only put off. Each `SET` writes two more entries, and each lookup needs the marker too |
| Keep the kind and lifetime in the key's own entry, and have the fold clear up after the entry that it replaces | This is the one that saves the read, and a `GET`'s second leaf too. It needs a new form of entry, folds that write to `Due`, and counts that first settle the tail. That was too much to prove in the time, for reads that the table above does not show |

A cell whose keys all have lifetimes would show what the last is worth. Measure that first. [A later trace](reads-beside-the-trip.md) found no reason to build it.

**Folds that reuse the write's lookup.** A plain `SET` has made no lookup in `Records` to reuse. Other writes' leaves were read moments before, and are probably in the page cache. A remembered pointer goes stale when a sweep moves its value, and
the fold's own lookup is what corrects a caller's wrong length today.

**Values held in memory and copied in key order.** With memory for a sixteenth of a sweep's values, each segment would be read sixteen times. Hauls hold only entries.

## Wrong guesses

- That `SET` and chores make most of the reads. In a young cell `GET` does, so a burst's reads fall only with more memory, or with a value that lies in its leaf.
- That a level which may hold a key probably does. A run of one leaf has no filter and passes every key, so at first no leaf beneath it was read ahead.
- That what is fetched ahead stays in the region's cache. A full cache of 256 KiB dropped most of it at once. The command then finds it in the page cache.
