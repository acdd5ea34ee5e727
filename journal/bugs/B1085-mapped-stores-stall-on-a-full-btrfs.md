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

## A second round

The test still stalled now and then: in 2 of 18 runs on a very busy machine. It did so every time if another program had filled the disk. Two stalled hosts showed three more causes. [B1443](B1443-a-large-store-waits-beside-dead-bytes.md) was a fourth.

| Cause | Fix |
|---|---|
| A page of 4 KiB rewrites its extent of 16 KiB, so a change of 2 MiB took 8 MiB. A change cannot be split, and a ballast has only 4 MiB above the floor | `keelbox run` counts the whole extents when it decides that a change is full |
| Each such store adds a key or two. Those came out of the 512 KiB that bookkeeping may add to a full disk, and then every change was refused | A write that adds under a sixty-fourth of its values is bounded by the floor alone |
| XFS allocates ahead of a growing file, and shows those blocks as used for five minutes. The cleaner's files so held 11 MiB, of a reserve of 20 | With under twice the reserve free, an append of the cleaner or an upload first allocates just its own blocks |

## Test

`test_stores_through_a_mapping_go_on_when_the_disk_is_full[btrfs]` and `test_cleaning_on_a_full_disk_takes_no_more_blocks_than_it_needs` in `tests/filesystems`, `pytest tests/clients -k B1085`, and `overwrites_that_split_their_values_go_on_though_another_program_has_filled_the_disk` in `crates/region`. `scattered_pages_count_as_the_extents_that_they_rewrite` is in `crates/run`.

## Cost

A btrfs with under a quarter free, and under 4 GiB, commits up to five times a second. Each opening of a volume takes a `statfs`.

Scattered writes of 4 KiB make up to four times as many changes. That was not timed. At first an extent counted again for each write, and the model that tested the fixes saw repeated overwrites make the owner write 2.5 to 3.7 times the bytes. It now counts once in a change. That was not measured again, and overwrites of more than about 2 MiB of extents still merge less than before.

On a full disk, evenly spread stores are slow, since the cleaner moves ten or more bytes for each that it frees. On a very busy machine the test took 18 to 34 s in ten runs, and 257 and 305 s in two.

At first it also called a disk full too soon, which is [B1304](B1304-btrfs-with-room-is-called-full.md).

## What failed

The stores were blamed, but the first stall came while `cat` filled the disk. Allocating in pieces seemed to change nothing, since the test copies its ballast from another disk.

The stall beside another program was put down to dead bytes that were too thinly spread to clean. The change was too large to fit.

## Still open

Stores can still stall if another program has filled the disk, until there is room. `test_stores_through_a_mapping_go_on_though_another_program_has_filled_the_disk` is expected to fail.

- With a file of 30 MiB, that used to happen every time. It now did in 4 of 107 runs. In the one that was examined, 8.1 MiB were free and about 2 MiB seemed dead. The likely cause is that the dead bytes which the cleaner tolerates leave too little above the floor. Changes of 1 MiB, or no tolerance while a write waits, have not been tried.
- The model that tested the fixes saw it in 4 of 39 runs on ext4, with 5,000 stores and 20 MB of records beside the file. Before the second round it saw it in 3 of 3. Reads and deletes went on. By reading, it came to the same cause.
- With a store to every second page of 150 MiB, the run had not ended after 100 s. By estimate its new keys take more than the 4 MiB above the floor. That needs allocated room, as [B78](B78-deletes-fail-while-another-program-fills-the-disk.md) does.

On XFS, commits and a mirror's copies are still appended with no exact allocation.
