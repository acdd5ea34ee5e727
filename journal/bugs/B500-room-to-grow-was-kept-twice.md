# B500: a host with volumes open kept room to grow twice, and refused moves that fitted

## Found by

The hostile host, twice, on a disk of 252 GiB that had about 21 and 28 GiB free a few minutes later.

## How it showed

`tenant move` of a tenant of 2 MiB failed with `host-0 has room for 0 MiB`, once 1.4 s after the fleet's start. By the manual, a copy has to leave only the reserve, the log's room and a sixteenth of the disk, which came to 16.1 GiB.

## Cause

It was found by reading, since no log has the free space of that moment. The first guess was that a host which has not yet measured its disk counts as full. It does not: it counts as empty, and the host itself answers a booking.

Both rounds ran programs. Open volumes are promised a quarter of the free disk, and a copy had to leave that **and** the sixteenth, although both are room for tenants to grow. So a move needed 21.4 GiB free.
Just after a start it needed more. A host that has not heard its fellows' promises gives its own volumes the whole quarter, and a promise lasts 2 to 4 s. Three hosts then count three quarters, up to 4 GiB for each volume.
With four volumes open, a move could need 32 GiB free.

## Fix

A copy leaves the larger of the two. Every promise is still kept.

## Cost

A host with volumes open takes copies until its disk is 94% full, as one without does. It used to stop at about 91%.

## Test

`a_copy_leaves_the_margin_or_the_promises_and_not_their_sum`, in `crates/placement/src/room.rs`. The refusal was not reproduced with real processes, so a real dip of that shared disk is not ruled out.
