# B902: a dead drive's free space filled the last mirror

## Found by

The model that tested the hosts' disks.

## How it showed

The last good mirror was filled to its last block, and the tenant could then delete nothing.

## Cause

Writes were admitted by the roomiest mirror that was connected, even one whose copy did not count.

## Fix

They go by the roomiest of the mirrors that are whole, or are being compared and have not failed.

## Test

`test_a_dead_drives_free_space_admits_no_writes`, in `tests/clients/test_disks_one_fault.py`.

## Cost

Beside a full mirror, writes wait until a roomier one has caught up.

## What failed

Nothing else was tried.
