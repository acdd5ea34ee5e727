# B3060: deletes failed for good on a full disk with thousands of copies

## Found by

A model, testing the system at its limits.

## How it showed

2,400 tenants filled three disks of 160 MB, and the hosts were restarted. Then 33 of 40 `FLUSHALL`s failed for as long as was watched, and the hosts handed 660 to 1,800 tenants round. It showed in about half the runs.

## Cause

What a host kept for deletes did not depend on how many copies it held.

- A write that had to take ballast also set 35 KB aside for its file's next writes. Thousands of files never used that, so 61 MB of segments took 112 MB of blocks, and the ballast was gone. This, and not inodes, was the cause in the runs that were traced.
- Each copy's next segment needs a block and an inode. Notes of quiet folders took inodes too.
- A full host handed tenants to any mirror that was not full at that moment.

## Fix

In part. An heir must have room for a copy, or have been well for 10 s. Four runs then had 32 to 288 hand-overs, against 659 and 712.

## Test

`hosts_that_are_all_on_the_brink_of_full_hand_nothing_round`.

## What is left

Deletes can still fail. [A patch](../room-for-each-copy.patch) has the copies share the room that is set aside, keeps 8 KiB and an inode for each copy beyond the first 64, and writes no notes of quiet folders while inodes are short.
Its tests pass, but the whole of it has run neither on a fleet nor in the simulator. The reserve for each copy was tried alone, and deletes still failed in one run of four, and for 4 tenants of 40 in another.

Idle tenants' chores may use up the inodes even then, since each makes a segment and need not remove one.
