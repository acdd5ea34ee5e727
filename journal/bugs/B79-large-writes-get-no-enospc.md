# B79: large writes hung or ended the run, where `ENOSPC` is promised

## Found by

The model that tested programs and volumes.

## How it showed

One write of 400 MiB ended the run with 75 on a quota of 100 MiB, and hung on disks of 300 MiB. Sixteen tenants that filled such disks together all hung.

## Cause

A write was checked only with under 64 MiB of room, and a `writev` only for one block. And each volume was promised a quarter of the same free disk.

## Fix

Room is reported up to 4 GiB, and every write is checked whole with under 3 GiB, which is more than one call can write. A `writev`'s buffers are read from its caller.

That quarter is shared among the tenants that have a volume open, on a host and on those that it mirrors, and then among each one's volumes. What is promised is booked,
so that puts, uploads and new copies leave it alone: `store/src/headroom/bookings.rs`.

## Test

The tests marked B79 in `tests/clients/test_volume_room.py`.

## Cost

Writes are slower with under 3 GiB of quota to spare, or under 12 GiB of disk for each tenant with a volume open. One write of more than the volume's share is refused.
Near a full disk, other writes may get `TRYAGAIN` for up to 4 s while a promise shrinks. With under 4 GiB of room, a change that frees a large
file is answered only once that is collected. [The costs](../volume-fixes-cost.md) has the figures.

## What failed

At first the promises were only added up. Each is an even part as of its own time, so 60 volumes that were opened at once were promised more than the disk, and the host called itself full.
[B59](B59-unread-lists-of-volumes.md)'s test showed that. The sum now counts for no more than the whole that was shared out.

Taking the other volumes' promises off a volume's room would refuse writes on a disk that is a quarter empty, since a promise outlasts the writes that use it.
A promise lapses after 2 to 4 s of silence, and a new owner knows of none, so a program that is cut off may still write into room that has gone.
