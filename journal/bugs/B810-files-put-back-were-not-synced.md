# B810: files that were put back took writes before they were synced

## Found by

The model that tested the hosts' disks.

## How it showed

With one copy, a power cut soon after the files were put back refused the tenant again.

## Cause

A boot synced a folder only after healing or a takeover. A note that came with the files was believed to show that they were synced.

## Fix

A process syncs each segment, and its name, before it first counts on it: at the boot for an only copy, and otherwise at the comparison. It forgets that whenever a boot finds the folder wanting.

## Test

`test_files_that_were_put_back_outlast_a_power_cut`, in `tests/clients/test_only_copies.py`.

## Cost

Syncs of each segment and its names, after each start of a host. For 600 quiet folders that is 1,802 steps of the disk, where a test had demanded none. It now demands that number. The restart of a crowded host was not timed again.

## What failed

Nothing else was tried.
