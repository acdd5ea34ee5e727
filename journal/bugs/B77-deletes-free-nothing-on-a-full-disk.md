# B77: deletes freed nothing on a full disk

## Found by

The model that tested disks.

## How it showed

Deletes freed nothing beside copied objects, or if under an eighth was deleted. With no inodes left, every `DEL` failed.

## Cause

1. A segment's live bytes count a value once for each key, so copies hid its dead bytes. Cleaning would also have written a shared value again for each key.
2. The cleaner passed over segments that were under a ninth dead, even on a full disk.
3. A delete may need a new segment, and the reserve held only bytes.

## Fix

1. On a full disk a region surveys its pointers, with 1,024 sample points in each segment, and a sweep moves a shared value once: `region/src/chore/shared.rs`.
2. On a disk that is about full any segment with dead bytes may be emptied, until an eighth of the disk is free.
3. A host keeps 128 empty files, and gives one up for each segment that it cannot create. It counts as full until they are all back.

## Test

The three tests marked B77 in `tests/clients/test_disks_full.py`, `test_disks_full_at_random.py` beside it, and `crates/region/tests/region/shared.rs`.

## Cost

A full disk may rewrite a whole region to free a few hundredths of it, and reads the tree once more for each survey. A sweep takes up to about 4 MiB of memory.
Each host has a new folder, `spares`.

## What failed

Counting references would need a new format, and would not help data that is stored already. A bitmap of every value would take 1/256 of the data in memory.

At first only a disk that was full was cleaned so. An upload is refused before it makes the disk full, so the random test found one that refused uploads and cleaned nothing.

A region still keeps dead bytes up to a thirty-second of its size, or an eighth of the free space if that is less.
