# B1901: deletions could add entries for calls without limit

## Found by

The model that tested the fix of [B1803](B1803-a-held-put-undid-a-newer-one.md).

## How it showed

A tenant with a quota of 1 MiB reached its limit of 532,480 entries, in 22 MiB of files. It then made 96,000 objects with no id, and deleted each with one. None was refused, and its files grew to 30 MiB.
Only its rate, and the sweep after 30 minutes, bounded the disk that it took from its neighbours. One tool that uploads with no id and another that cleans up would do it.

## Cause

A deletion that removes something is exempt from the limit, on the ground that the quota bounds what there is to delete. That holds only if nothing new can be made, and a write with no id never met the limit.

## Fix

At the limit, every S3 write that is not a deletion gets the 503, with an id or without. A second, higher limit for deletions was rejected: a tenant whose quota has been lowered can have any number of objects to delete.

## Test

`a_full_list_still_takes_deletions_and_repeats` in `crates/s3/src/once/tests.rs`. Reaching the limit through a port takes minutes, so that was done by hand.

## Cost

A write with no id reads one count in memory. At the limit, the tenant's other S3 clients wait too.
