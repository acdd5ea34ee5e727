# B903: copies that shared a nearly full disk took no deletes

## Found by

A test in `tests/filesystems`.

## How it showed

After one write that fitted only once, every delete got `TRYAGAIN`.

## Cause

Each holder admitted the write against the same free space, and all ran out. The failed commit's bytes lay at the end of a segment that was still needed, and only whole segments are ever removed.

## Fix

A commit of over 1 MiB that takes over an eighth of the free space begins a new segment. If it fails, the next generation removes that as a stray.

## Test

`test_a_write_that_fits_only_once_harms_nothing_where_three_copies_share_the_disk`, in `tests/filesystems/test_filesystems.py`.

## Cost

A nearly full disk gets a few more, shorter segments.

## What failed

At first the least size was a chore's step, which is 1 KiB in the region's tests. The chores of `a_disk_that_the_host_filled_does_too` then never ended. Why was not traced. Cutting the segment short would need a proof of its own that no lost head wants those bytes. Strays have one already.
