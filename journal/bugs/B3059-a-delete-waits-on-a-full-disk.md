# B3059: on a full disk, a `DELETE` waited for minutes

## Found by

A model, testing the archive. It was tracing a test that had failed in CI.

## How it showed

In 0.9.0, on ext4 and on btrfs, one `DELETE` in ten runs got `TRYAGAIN` for over 120 s on a crowded machine. Runs that passed had waits of 17 s and more.

## Cause and fix

It is [B2360](B2360-deletes-wait-for-a-round-of-cleaning.md), found a second time. That page has the trace and the fix.

## Test

`deletes_give_room_back_with_one_copy` bounds the wait in steps of chores. `test_a_tenant_that_fills_the_disk…`, in `tests/filesystems`, has it on real filesystems.
