# B59: Unread lists of volumes took memory without bound

## Found by

The model that tested tenants as neighbours.

## How it showed

40 connections each asked for 4,000 lists of 1,000 volumes, and read none. The host grew by 100 MiB a second, and nobody was charged.

## Cause

A request's charge ended when it was applied. Its reply then waited in a queue that was bounded only by count.

## Fix

Each request's charge goes on with its reply until that is written. A list is charged at its largest before it is made.

## Test

`tests/clients/test_volume_room.py`: `test_lists_that_nobody_reads_stay_within_the_hosts_memory`.

## Cost

512 bytes of the tenant's share for each reply that waits. Speed was not measured.

## What failed

Nothing.
