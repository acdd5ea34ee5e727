# B1085: a program stalled on a full btrfs or XFS

## Found by

A test in `tests/filesystems`.

## How it showed

A program that changed a third of a mapped file's pages on a full disk had not ended after 300 s, in each of three runs on a busy machine, one of them before the fixes of B900 to B909. It ends on ext4. On XFS it has ended, and once timed out on a very busy machine.

## Cause

There were three, and each left accepted writes with no room.

1. Until its next commit, btrfs shows written bytes as free, even once they are synced. On a disk of 320 MiB that was up to 30 MiB too much, which the host promised. It shows removed bytes as used for as long.
2. btrfs frees an extent only whole. The ballast was one extent, so cutting it short freed nothing, and the cleaner ran out of room in the middle of a round.
3. On any filesystem, a volume that opened just after something else had filled the disk was promised room from a look of up to a second ago. On XFS that stalled 3 runs of 24.

## Fix

1. `crates/machine/src/btrfs.rs` takes off what `/sys` shows as written. On a disk that is short of room it also asks for a commit before it looks.
2. On btrfs a file is allocated in pieces of 128 KiB. A host allocates the ballast that it finds anew, since that may be a copy or an older release's.
3. The owner looks at its disk when a volume is opened or resumed.

**A stall is open.** If another program has filled the disk, [the cleaner has too little room](../full-disk-invariant.md#what-is-left) for evenly spread stores, and the run waits until there is more. That shows every time, and has an expected-failure test.

The first test has also timed out since these fixes, with no other program on the disk: once each on ext4, btrfs and XFS, on a very busy machine. None was traced. On XFS only 120 KiB were free, and on btrfs the host could not save its usage file. So the host seems to use up its own reserve. [B1443](B1443-a-large-store-waits-beside-dead-bytes.md) was another way to stall.

## Test

`test_stores_through_a_mapping_go_on_when_the_disk_is_full[btrfs]` in `tests/filesystems`, and `pytest tests/clients -k B1085`.

## Cost

A btrfs with under a quarter free, and under 4 GiB, commits up to five times a second. Each opening of a volume takes a `statfs`.

At first it also called a disk full too soon, which is [B1304](B1304-btrfs-with-room-is-called-full.md).

## What failed

The stores were blamed, but the first stall came while `cat` filled the disk. Allocating in pieces seemed to change nothing, since the test copies its ballast from another disk.
