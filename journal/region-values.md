# Values in the leaves, or pointers to them

## The problem

A commit must write each value once. If leaves hold values too, a checkpoint writes it again, along with every unchanged
value in the same leaf. If leaves hold pointers, values are written once, but each costs a 28-byte pointer, 20 bytes of
framing and a second read, and its dead predecessor has to be cleaned out of the log.

## The measurement

Both are the same code: `Config::inline_bytes` is the longest value that stays in a leaf.

```sh
cargo run --release -p keelbox-region --example measure -- --dir D --inline-bytes N \
    writes --fill --rate 200000 --seconds 10 --value-bytes V
```

One tenant, a million keys of 16 bytes, uniformly random overwrites. One run each on a heavily loaded 32-core machine,
with only two to eight chores in a run, so a difference under a quarter means little.

| Value | Kept | Bytes written per byte put (commits + chores) | Threads busy with chores | Random read | Disk per live byte, idle |
|---|---|---|---|---|---|
| 64 B | in the leaf | 1.06 + 1.63 = 2.69 | 0.32 | 5.6 µs | 1.33 |
| 64 B | by pointer | 1.66 + 0.69 = 2.35 | 0.20 | 6.9 µs | 1.82 |
| 128 B | in the leaf | 1.04 + 2.65 = 3.69 | 0.40 | 6.8 µs | 1.41 |
| 128 B | by pointer | 1.37 + 0.65 = 2.02 | 0.18 | 7.8 µs | 1.58 |
| 256 B | in the leaf | 1.02 + 4.03 = 5.05 | 0.89 | 7.1 µs | 1.35 |
| 256 B | by pointer | 1.20 + 0.39 = 1.59 | 0.18 | 7.7 µs | 1.58 |

The line is at 64 bytes: there the two write about the same, and the leaf wins on space and reads. File metadata stays in
the leaves up to 1 KiB, because a listing reads all of it and would otherwise make one random read for each name.

## Cleaning without pointers back

The usual cleaner reads a victim segment and looks each key up in the tree. That needs keys beside the values, costs a
lookup for every dead value, breaks when a file is renamed or a value shared, and cannot get past a damaged dead frame.

Here the cleaner walks the tree instead, in the same pass as the checkpoint, and moves what points into a victim. It
never reads a dead block, and under random writes the pass rewrites those leaves anyway. The price is a read of the whole
tree for each round, so a round reclaims a third of the allowed dead space at once. The usual cleaner was not built.

## Reads were the surprise

The guess was that pointers would cost reads one extra `pread`. The real cost was the way to it. `valkey-benchmark` GET
over a million keys of one tenant, 1,000 connections x 4, one run each on a machine with a load average of 70 to 190:

| Step | GET/s |
|---|---|
| Every cache miss goes to a blocking thread, and the transaction runs three times | 43,000 |
| A short block that the kernel has in memory is read in place, with `RWF_NOWAIT` (`90db84e`) | 59,000 and 60,000 |
| Tree and value reads happen outside the region's lock | 240,000 |

The second step barely helped, because it moved about 5 µs of work for each key under the one lock; the profile showed a
quarter of the time in futex calls. Now a transaction lets go of the lock while it reads immutable blocks, and starts over
under the lock if another has written by its next look.
