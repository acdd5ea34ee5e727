# B3410: A long upload outruns both mirrors, fails, and fences its tenant

## Found by

A model, testing crowded paths. Release 0.9.0 has it too, and [B3331](B3331-a-crowded-path-ended-generations.md)'s fix does not reach it.

## How it showed

**It is open.** With three copies and no fault, one S3 `PUT` arrived faster than the paths between holders carried it. 250 MB at 100 Mbit/s, and 520 MB at 300, got 503 `TRYAGAIN too few copies: no mirror is answering`.
The tenant's Redis writes got `UNKNOWN`, and its generation ended. A retry failed in the same way. No acknowledged write was lost.

With one mirror, the same upload on the same path was stored, with no failed write and no fence.

## Cause

`Shipment::bulk` (`crates/mirror/src/ship/bulk.rs`) takes room on whichever whole mirror has some first, and skips the other. Two equally fast mirrors take turns, so neither holds the writer back, and both gaps grow with the upload.
Of 250 MB, 266 MB were shipped to the two together, and 189 MB caught up.

The commit that names the upload, and every write behind it, waits for all of one mirror's gaps. That takes over 5 s, and stored pieces do not move a convoy.
By reading, any rate will do for a long enough upload, as will mirrors' disks that are slower than the client.

## Fix

None has been tried. The writer could wait until some current mirror lacks at most 16 MiB, counting its gaps, or keep to one mirror for the upload.
A smaller step is to call `shipper.settle()` before the transaction that names an upload, as is done for a checkpoint, and to let a stored piece move its tenant's convoy.

## Test

`pytest tests/clients -k B3410`, which is expected to fail. It checks the upload alone, not the fence.
