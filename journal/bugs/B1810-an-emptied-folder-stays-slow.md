# B1810: an emptied folder stayed slow to list

## Found by

A model that tested the clients.

## How it showed

A program made 300,000 files in a folder, and deleted them. Making, listing and removing one file there then took 8 to 17 times as long as in a new folder, until the run ended.

## Cause

The run's cache of rows keeps an empty slot for a deleted row if a fetch is under way, or if the gap beside it is unknown. Both are usual in a folder that has outgrown the cache. Nothing joined those slots later.
Each listing walked them all, and marked each as used, so eviction spared them too.

The first guess was the region's deleted keys. But a fresh run was quick, and it asks the same owner.

## Fix

A walk drops each empty slot that it passes, if the gaps on both its sides are known and no older fetch is under way. So a deleted row is passed once.

## Test

`a_walk_passes_a_deleted_row_only_once` in `crates/run/src/volume/store/row_cache.rs`. The random test beside it checks that the cache still knows nothing false.
With the 300,000 files, on a busy machine, the old folder took 0.62, 0.34, 0.22 and 0.43 ms in four turns, and a new one 0.20, 0.38, 0.24 and 0.29.

## Cost

The first listing after the deletions pays for dropping the slots.
