# B38: on btrfs, healing beside a reader zeroed good blocks

## Found by

The model that reviewed healing on real filesystems.

## How it showed

A script that copied the steps of healing replaced a good block by zeros in 21 files of 300, while another descriptor read the file.

## Cause

Linux caches a bad block in a unit of up to 64 good ones, and fails every read of the unit. The cache was dropped before a second try, but another
reader brought the unit back in between. So good blocks passed for bad, and `write_over` replaced them.

## Fix

A read that meets a bad block is made again with `O_DIRECT`, which no other reader can affect. A write is made again, up to 64 times, for as long as the
blocks at its two ends read well in that way. See `crates/machine/src/file.rs`.

## Test

`healing_on_btrfs_beside_a_reader_keeps_every_good_block`, on the product's own code and a real btrfs. Before the fix 253 files of 300 were read or healed
wrongly, and after it none. It needs root, so `scripts/test-filesystems` runs it.

## Cost

Only calls that meet a bad block change. They now need `/proc`, to open the file again.

## What failed

The first two versions of the test passed without the fix. Their reader read the whole file in one call, for which Linux caches single blocks. Only small
reads in order make it read ahead in large units.
