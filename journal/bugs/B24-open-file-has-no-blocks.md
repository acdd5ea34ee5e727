# B24: An open file showed no blocks

## Found by

The model that tested programs and volumes.

## How it showed

`tar --sparse` archived a database and a log that were still open as all zeros, and exited 0.

## Cause

The kernel keeps attributes for ever, and nothing told it that a write-back had added blocks. Besides, a write shows its size before its
pages reach us. Meanwhile the file had no blocks, and `SEEK_HOLE` called the new bytes a hole.

## Fix

A write-back that changes the count of blocks expires the attributes. An empty file that is open for writing shows one block.
`SEEK_DATA` and `SEEK_HOLE` first wait for the pages past our end of the file.

## Test

`tests/clients/test_volume_order.py`: `test_tar_archives_files_that_are_open` and `test_a_write_that_is_under_way_never_looks_like_a_hole`.

## Cost

The write after one that added a block makes two more calls. [The costs](../volume-fixes-cost.md) has the figures.

## What failed

The finder's script did not show the bug on 0.4.0 in 6 runs on the Linux 7.3 on which it was fixed: that kernel asked for the attributes after
each write by itself. So the first test passes there without the fix too. The second fails without it.
