# B3054: a bulk load made equally slow disks pass for failing

## Found by

A model, reading the reports of a release.

## How it showed

64 clients wrote values of 1 MiB to hosts whose disks all took 10 MB a second. In 45 s, four generations ended for a disk that was not answering, and the tenant moved twice. 51 writes were acknowledged, and 379 got `UNKNOWN`.

## Cause

A tenant may have 16 MiB waiting for the disk, but that was checked only once a commit, and counted only sealed bytes. Whenever the hold ended, all 64 clients got into one commit, which took 6.4 s. A commit had 5 s, whatever its size.

## Fix

- Unsealed bytes count, and each large write has the load gauged again.
- A commit has a second more for each 4 MiB that the disk has to write, unless the disk is found to hang (`OwnDisk`). That is for many tenants, each within its limit.

## What failed

The second change alone ended no generation for the disk. But 321 writes still got `UNKNOWN`, since a client is told so after 4.4 s, and the owner once judged its disk slow beside its mirrors' smaller syncs.

## Test

`writes_are_admitted_only_as_far_as_the_disk_may_fall_behind` and `only_its_backlog_excuses_a_disk`.

## What is left

The same load now had 244 writes acknowledged, and ended no generation. But 173 got `UNKNOWN`, and the tenant was still handed over three times for a slow disk: an owner syncs a commit whole, and its mirrors in pieces.
[A patch](../room-for-each-copy.patch) takes the time that a commit's own bytes need off that sync. It has not run on a fleet.
