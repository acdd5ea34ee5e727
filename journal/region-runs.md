# Sorted runs above the tree

## The problem

[region-tree.md](region-tree.md) chose the plain tree on the guess that tenants with millions of keys are rare. They are
the ordinary tenant. At `7cfd10a` a random overwrite at 1 GB cost 23,800 disk bytes, a load of 2 GB stalled, and deleting
2.9 GiB took 13.7 GiB.

## The options

- **Plain tree.** The loser. It is all of `7cfd10a`, and `plain_tree_bytes` above any tree's size still gives it.
- **Write-buffered tree** (prototype at `17e4ba9`). Not built again. Its cold reads took ten times the bytes, and it learns
  what a write replaced only at the leaf, so counts, the quota and dead space would be estimates.
- **Sorted runs with lazy accounting**, as in most log-structured trees. Not built, for that same reason: `DBSIZE` would
  have to look up millions of entries.
- **Sorted runs with exact accounting** (`5536dc8`). The winner. Each run is a copy-on-write tree of the same nodes, pushed
  into the level below a slice at a time. A fold looks each change up, as the plain tree did anyway, so totals and live
  bytes stay exact, and a value's space is freed while its hidden entry is still there. A change that is dense in its leaf
  skips the runs, so keys written or deleted in order leave no tombstones.

`measure large`, 4 million keys of 31 bytes with 100 B values, tails as at 1,200 writes/s, one run each on a busy machine.
Byte counts are exact, and times rough.

| | Runs | Plain, with the same cleaner |
|---|---|---|
| Chore bytes for each overwrite, in four quarters | 1,799, 1,685, 1,805, 1,784 | 13,795, 14,947, 13,984, 14,722 |
| Chore time for each | 27 µs | 93 µs |
| Chore bytes for each record loaded | 191 | 249 |
| Live bytes | 755 to 770 MB | 747 MB |
| A read, a scan of 100 keys | 17 µs, 97 µs | 14 µs, 68 µs |
| Opening | 7.6 ms | 2.6 ms |
| Peak memory | 297 MiB | 300 MiB |

The ratio of 12 comes from arithmetic, and others were not tried.

## Wrong guesses

**That the tree was the cost.** The first version wrote 4,300 bytes an overwrite (8 million shorter keys), against 1,100
predicted, and the plain tree 21,000. A trace by task showed the runs at 1,100, and the rest in the cleaner. A round of
moving values rewrites the tree, and the dead nodes counted against the same allowance, so each round set off the next, for
a gain of 30 MB at a cost of 200. A freshly loaded region was also over its allowance already, since the commits' own entries
are a quarter of its log. Now nodes and values have separate allowances, and values may be half the live bytes, up from a
quarter. That is the price in disk space.

**That only runs need filters.** A load of random keys then read every leaf of the base tree at each fold, to learn that
the keys were new. All leaves have filters now (`211de94`), which makes the lowest branches a little over twice as large.

**That a run's size can follow the present tail.** A chore that was cut short was followed by one with a short tail, which
took the run for too large and pushed half of it down while writers were held. This probably explains the seconds with no
writes in the timed load of 2 GB (268,000 records/s). The size now follows the largest recent tail. That was not timed again
on a quiet machine. A load is still bound by one thread for each tenant's chores.

**That `write_bytes` counts disk bytes.** It said 121,000 an overwrite. On a loop device it was 12 to 15 times what the
device counted, probably because the kernel charges a whole large folio for each small write to the log.

**That 4 KiB is 4 KiB.** BLAKE3 hashes four whole KiB at once and fewer one at a time, and it was 18% of a load's profile.
Evenly filled nodes were mostly just under 4,096 bytes. They are now just over. The gain was not measured by itself.

## What was missed

On the device an overwrite took 7,800 bytes at 2 GB and 7,700 at 4 GB, against a bar of 7,500. Of that the chores should be
under 2,000; a tenant of 100 MB took 3,700 to 6,800 in all. The next step is to store a node's common key prefix once, which
would take about 30% off the chores for these keys.

The host of 133 tenants with 40 GB had a p50 of 33 ms and a p99 of 208, for reads and writes alike. It was measured once,
15 s after its load, in a control group of 2 GiB that also held up to 1.1 GiB of the process's own memory. The same test with
4 GB on a busy machine gave 42 to 51 ms, and its profile showed no chores. Suspects are reclaim in the control group, the
discard of segments that the load left dead, and reads without waiting that start readahead on a worker.

## A full disk

A delete takes room and frees none until it is folded and cleaned, so deletes must wait for chores, and a chore must be able
to stop early. It now ends at an eighth of the free space. `full_disk.rs` then failed in five ways:

| Failure | Fix |
|---|---|
| Folds used each chore's whole share, so nothing was pushed and seven runs piled up | Writers are held while runs are in arrears, and a tail is at most 1/256 of the disk |
| Moving nodes left as many dead ones as it freed | Long steps, and only segments that are a third dead |
| Pushes made dead nodes after the cleaner had given up for lack of progress | Dead nodes go first when room is scarce |
| The sweep for values, which is what frees room, came last and starved | It comes before pushing on a full disk |
| With three copies on one disk, a sweep's scattered leaves used up the reserve, in 7 seeds of 11 | It writes into the newest run, and the reserve holds the size of the nodes. All of 17 seeds pass |

Before that last fix, a real client filled and emptied fleets on tmpfs: 256 MiB with one copy, with three disks, and with three
copies on one disk, and three disks of 1 GiB. The neighbour could write again after at most 12% of the deletes.

## Small transactions and idle tenants

`measure small`: a put takes 0.25 to 0.44 µs to apply, and 2.0 µs to seal alone or 1.0 µs among 64, of which hashing is the
largest part. At 250,000 writes/s that is under half a core, so it was left alone.

An idle tenant's chore task was 22 KB, since its future held a whole chore three times over. With that boxed, and other
changes made meanwhile, an owner's memory for each of 3,000 tenants went from 61 to 26 KiB when new, and from 89 to 54 KiB
after 20 writes.
