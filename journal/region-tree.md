# The plain tree against a write-buffered one

The plain tree won here, and was later given sorted runs: see [region-runs.md](region-runs.md).

## The problem

A checkpoint rewrites every leaf that has a changed key. With random keys and a large tree that is one 4 KiB leaf for
each write, and every byte also goes to two mirrors. A tenant with a million keys has about 12,000 leaves (49 MB), so at
400,000 writes/s and a checkpoint every few MiB the tree alone would write around a gigabyte a second. That arithmetic,
before any code, is why both were built.

## The options

- **Plain tree, long tail.** Commits wait in memory under a hash index, and a fold applies them all in one ordered pass.
  The longer the tail, the more writes share a leaf.
- **Write-buffered tree** (commit `17e4ba9`, `crates/region/src/chore/buffered.rs`; removed in `c6b9715`). Branches
  of 16 children carry a 64 KiB buffer, which is flushed to the fullest child. Leaves are 16 KiB. It is a prototype on the
  real frames and entries: it folds and looks up, but has no deletes, cleaning or space accounting.

A million keys, entries the size of a pointer, uniformly random overwrites, after as many folds again to fill the
buffers. One run on a heavily loaded 32-core machine: the byte counts are exact, the times are rough. The plain tree's
times include sorting the tail, and the prototype's do not.

| Writes in a fold | Plain: bytes a write | Buffered | Plain: µs a write | Buffered |
|---|---|---|---|---|
| 700 | 4,143 | 607 | 25.4 | 3.7 |
| 13,000 | 2,508 | 356 | 14.6 | 1.8 |
| 100,000 | 501 | 180 | 2.8 | 0.7 |
| 800,000 | 63 | 50 | 0.31 | 0.25 |

| A lookup with nothing cached | Plain | Buffered |
|---|---|---|
| Bytes read and verified | 4 nodes of 4 KiB at most | 103 to 186 KB |
| Time, from the page cache | 21 to 25 µs | 46 to 76 µs |

## Why the plain tree won

The buffered tree writes less at every size, by up to seven times. But the size of a fold follows the tenant's rate, so
the gap is widest where it matters least:

| Tenant with a million keys | Writes in a fold | Tree bytes a second, plain | Buffered |
|---|---|---|---|
| 9 writes/s | 700 | 37 KB | 5 KB |
| 400,000 writes/s | 800,000 | 25 MB | 20 MB |

Against that, a host's trees are far larger than its cache, so reads miss often, and each miss would cost about ten
times the bytes. A buffered tree also learns what a write replaced only when that write reaches a leaf. Key counts, the
quota and dead space would all be estimates for an unbounded time, where the plain tree has them exact at each fold.

## What it costs

The plain tree is at its worst in between: a tenant with millions of keys, written uniformly at some thousands a
second, rewrites up to a leaf for each write. If such tenants turn out to be common, the buffered tree is the remedy.

A long tail also costs memory (about 80 bytes a write, within a host-wide budget) and boot time after a crash. So only a
busy tenant has one: the limit is what it wrote in the last five seconds. With that allowance switched off
(`measure --busy-seconds 0 writes --fill --rate 200000`), chores ran without a pause and wrote 2.77 bytes for each byte
put, against 0.39.

## Wrong guess

The tail was going to be an ordered map, since scans need order. Most tails are never scanned, so it is a hash index over
the commits' own bytes, and order is built on the first scan. Counts are treated the same way: a blind write assumes a
new key, which gives an upper bound, and the lookups happen only for `DBSIZE` or near the quota. The first `DBSIZE` after
several million blind writes took 0.4 to 0.7 s on the loaded machine, outside the lock.
