# B121: a restore unshared copies

## Found by

The model that tested the operator's tools.

## How it showed

One object of 16 MiB with 40 copies made a backup of 16 MiB, which could not be restored with 332 MiB free.

## Cause

A restore wrote the value of each pointer afresh. So did cleaning.

## Fix

A restore first surveys the pointers, and writes each value of a segment with shared ones only once. For cleaning, see [B77](B77-deletes-free-nothing-on-a-full-disk.md).

## Test

`test_a_restore_needs_no_room_for_each_copy_of_an_object`, and `crates/region/tests/region/shared.rs`.

## Cost

A restore reads the backup's tree twice, and takes about 100 bytes of memory for each value in such a segment.

## What failed

Values under 512 bytes are still written for each key, as are those past the 65,536 longest in one round of cleaning. The quota counts every copy, so it bounds both.
