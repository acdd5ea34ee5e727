# B79: Large writes hung or ended the run, where `ENOSPC` is promised (open in part)

## Found by

The model that tested programs and volumes.

## How it showed

One write of 400 MiB ended the run with 75 on a quota of 100 MiB, and hung on disks of 300 MiB. Sixteen tenants that filled such disks together all hung.

## Cause

A write was checked only with under 64 MiB of room, and a `writev` only for one block. And each tenant is promised a quarter of the same free disk.

## Fix

Room is reported up to 4 GiB, and every write is checked whole with under 3 GiB, which is more than one call can write. A `writev`'s buffers are read from its caller.

**The sixteen tenants still hang.** That needs the host to share its free disk out among the volumes that are open, which was not tried.

## Test

`tests/clients/bugs/test_volume_room.py`: the three tests marked B79. `test_tenants_that_fill_a_disk_together_are_all_refused` is expected to fail.

## Cost

Writes are slower with under 3 GiB of quota or 12 GiB of disk to spare. One write of over a quarter of the free disk is refused. With under 4 GiB of room, a change that frees a large
file is answered only once that is collected. [The costs](../volume-fixes-cost.md) has the figures.

## What failed

Nothing was tried for the open part.
