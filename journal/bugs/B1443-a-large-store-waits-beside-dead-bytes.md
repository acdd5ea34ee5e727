# B1443: stores through a mapping wait for room that cleaning could make

## Found by

The model that worked on programs, while it wrote a test for [B1085](B1085-mapped-stores-stall-on-a-full-btrfs.md).

## How it showed

A program stored into a file of 30 MiB on a disk of 64 MiB. In 3 runs of about 40 it stayed held, as "the host's disk is full". In the one that was examined, 9 MiB were free and about 20 MiB were dead.

## Cause

The cleaner tries hard only once the disk is within a quarter of its reserve of being full. A volume's batch of several MiB can be refused before that. It cannot be given up, so it waits, and nothing more is written that would start the cleaner. It takes a disk so small that a batch is about as large as the reserve.

## Fix

`admit_to_disk` sets `Upkeep::is_reclaiming` when it refuses a write that may use the reserve. The cleaner stops as before: when the disk is roomy, or nothing is left to clean.

## Cost

Such a disk is cleaned hard a little earlier. A batch of more than an eighth of the disk can still wait, since the disk then counts as roomy.

## Test

`a_large_overwrite_that_waits_starts_the_cleaner_before_the_disk_is_about_full`, in `crates/region/tests/region/any_workload.rs`.
