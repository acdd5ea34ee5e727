# B2100: at a btrfs quota, deletes waited for minutes beside a whole ballast

## Found by

The model that tested the folders' longer wait. Its author had seen the stall, on the older code too, and had not found its cause.

## How it showed

`test_a_tenant_that_fills_the_disk_gives_it_back_by_deleting[btrfs-quota]` now and then had its deletes refused for 120 s, with `writes are arriving faster than the disk takes them`.
In nine runs of the same steps, one made no headway for 50 s, and another none for over 20 s. `strace` showed one cycle, about every 1.6 s, with no byte written to a segment.

## Cause

A btrfs quota counts metadata, so a new name needs bytes. For the same reason, room that the ballast gives up seems to be taken by something else, and the host then takes back at once whatever is freed.

1. A chore could not create its first segment. For that a host gave up only spare files, which stand for inodes.
2. The failure cut the ballast by half, too late for that chore.
3. The chore's segments were removed, though they had never existed. The removal grew the ballast up to the quota again.

Deletes wait for a fold on a full disk, and no fold could begin.

## Fix

A file that is created for a write that may have ballast gets ballast as the write would: a little at a time, with another try after each. That goes for a chore's segments, and for a fresh file of heads.
A folder's write-back already created its files that way.

In 57 runs since, at a load average of about 100, every delete was taken within 29 s. In the long waits that were looked at, chores were changing the segments all along.
A quota of 120 MB leaves them so little room that deletes are often held for seconds.

## Test

`a_chore_gets_ballast_for_its_new_files_when_the_last_of_a_quota_keeps_being_taken`, in `crates/region/tests/region/quota.rs`. The memory disk now refuses a new name at its quota.
