# B1851: on a slow disk, a witness's notes queued

## Found by

The model that studied real disks, with ext4 on a modelled volume under each replica.

## How it showed

With replicas whose writes take 2 ms, the peak's p99 was over 900 ms on ten shared cores. On a quiet machine it was 63 to 67 ms, where two syncs explain 40.

## Cause

B802's fix made each frame wait for a sync of one note. That came after the frame had given up its place among the five appends, so nothing bounded the syncs that waited, and those of one page cannot overlap.
The benchmark `slow-disk` missed it, since its shim lets any syncs overlap.

## Fix

An append keeps its place until it counts, and has [a lane](../witness-lanes.md) of its own.

## Test

`checks/sim/tests/slow_disks.rs`, on a simulated volume that makes a file's syncs take turns. It fails with the planted bug `LanesShareFiles`. `scripts/bench ledger-disks` times it.

## Cost

A group has up to ten files of frames and five notes, where it had two and one. Until `upgrade finish` there is one lane, so appends do not overlap.
