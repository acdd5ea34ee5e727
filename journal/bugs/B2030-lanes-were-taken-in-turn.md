# B2030: a witness took its lanes in turn, and so wrote more

## Found by

[The timing of 0.9.0](../cost-of-0.9.0.md), which left it untraced. No release had it.

## How it showed

At the peak, a write's median was 0.3 to 0.4 ms above 0.8.0's, and the fleet's disks wrote 14 to 17% more. On the modelled volumes of `ledger-disks`, neither the median nor the number of writes had moved.

## Cause

Each append took the next of five [lanes](../witness-lanes.md), even with none under way. A write gives its file a new time only if the kernel's clock has ticked since the last. One file that is written every millisecond
seldom gets one, and each of five files nearly always does. On ext4 with no journal, which the timed machine has, `fdatasync` then writes the inode's page too, and waits for it. The modelled volumes have a journal.

A small program showed it on such a filesystem. It wrote 75 bytes and synced them, 1,000 times at 1 ms apart. The machine was busy, so the times are rough.

| Files, taken in turn | The disk's requests, in two runs | The median sync in µs, in four |
|---|---|---|
| One | 1,358 and 1,284 | 305, 214, 210, 332 |
| Five | 1,711 and 1,868 | 331, 285, 249, 459 |

Half a page more for each of two syncs, about 1,030 times a second on three replicas, is 13 MB/s. The first guess was that ten files take longer to grow to their size than two, but they grow by the same bytes in all.

## Fix

An append that finds none under way takes the first lane. Those that overlap still have a lane each. In three runs of `peak` of 6 s, the fleet wrote 31.6, 32.2 and 31.9 bytes for each byte stored, against 34.6, 34.7 and 35.2 with lanes in turn.
The p99 did not gain: 35.7, 35.9 and 35.6 ms, against 35.5, 36.0 and 35.3.

## Test

`appends_that_do_not_overlap_keep_to_one_lane`, in `crates/ledger/src/store/tests/lanes.rs`, counts the files that five such appends use. The store's other tests have the lanes taken in turn, so that they still meet all five.

## Cost

The first lane's files grow to a whole lap, as in 0.8.0, and the others' come on top of that.
