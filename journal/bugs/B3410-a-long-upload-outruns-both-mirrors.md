# B3410: A long upload outruns both mirrors, fails, and fences its tenant

## Found by

A model, testing crowded paths. Release 0.9.0 has it too, and [B3331](B3331-a-crowded-path-ended-generations.md)'s fix does not reach it.

## How it showed

With three copies and no fault, one S3 `PUT` arrived faster than the paths between holders carried it. 250 MB at 100 Mbit/s, and 520 MB at 300, got 503 `TRYAGAIN too few copies: no mirror is answering`.
The tenant's Redis writes got `UNKNOWN`, and its generation ended. A retry failed in the same way. No acknowledged write was lost.

With one mirror, the same upload on the same path was stored, with no failed write and no fence.

## Cause

`Shipment::bulk` (`crates/mirror/src/ship/bulk.rs`) takes room on whichever whole mirror has some first, and skips the other. Two equally fast mirrors take turns, so neither holds the writer back, and both gaps grow with the upload.
Of 250 MB, 266 MB were shipped to the two together, and 189 MB caught up.

The commit that names the upload, and every write behind it, waits for all of one mirror's gaps. That takes over 5 s, and stored pieces do not move a convoy.
By reading, any rate will do for a long enough upload, as will mirrors' disks that are slower than the client.

## Fix

The writer waits for room on a mirror that has been sent most of what is staged (`Tally::leaders`). So one mirror has no gap, and the other takes its place only by catching up.
Content of over 4 MiB is named only once a mirror has it, so the tenant's other writes do not wait behind it. And a stored piece moves the convoy of any commit that left after it.

Together these stored the 250 MB at 100 Mbit/s in 21 s, which is the path's pace, with no failed write and no fence. They were not run one by one.

## Test

`a_writer_that_outruns_both_mirrors_leaves_one_of_them_little_to_get` in the mirror's `races.rs`, and `pytest tests/clients -k B3410`.

## Cost

If the leading mirror hangs, the upload waits until the other has caught up. A long upload's commit takes one more trip to a mirror.
