# B269: A group started by itself on two empty disks and one that was behind

## Found by

A script that pauses one replica for 0.3 s under load, kills the fleet, and empties the other two replicas' disks.

## How it showed

Hundreds of acknowledged writes were gone, and `status` and `audit` saw nothing. The hosts had not yet synced the heads that they had seen.

## Cause

A start takes its floor from all its peers, which covers every commit only if one member of each majority has kept its disk. Nothing checked that, though an empty or damaged disk, unlike an old one, is plain to see.
One test even required it: a single real disk that came to an empty group was taken.

## Fix

R38. Such a disk gets a file `lost` before any repair, and keeps it until it has its floor and its peers' anchors. While a majority report it, no round agrees or lowers a floor. A start whose peer restarts while it takes anchors counts again,
and then takes them all again.

The hard part was to tell damage from a power cut, since a false alarm on two replicas would turn every power cut into a call for the operator. Syncs overlap, so up to four intact frames can follow a torn one, and the files of witnessed
anchors are written over, so intact frames of an earlier lap follow the last one. In format 6 each frame therefore says what was durable when it was written. Only a gap in that is damage.

A review of the first draft found that two replacements on which a script had run `format-ledger` again passed for old disks. So a disk that has never been used counts as lost once any peer knows of a commit.

The count is "a majority", and not "half or more". They differ only in a group of even size, where any majority still has a member of the other half.

## Test

`lost_disks.rs` in the ledger's tests, `store/tests/lost.rs`, the simulator's `stories/lost_ledger.rs`, and the model of replicas with `wipes`. `LostDisksAreNotCounted` plants the bug.

## Cost

About 10 bytes a frame. Two empty replacements beside one whole, current replica now need the operator, who copies its folder.

## What failed

The log's old test for damage, any intact frame after a bad one, also holds for a power cut during overlapping syncs. Counting five frames instead is sound, but misses the last 2.5 s of an idle log. It is kept for the logs of earlier formats.
