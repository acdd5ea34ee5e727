# B1971: two replacements in a group of five take each other for a whole trail

## Found by

The model that traced [B1970](B1970-a-replacement-copies-one-part-at-a-time.md), by reading, and then in a test.

## How it showed

Three of five replicas witnessed 50 anchors, and two of those three lost their disks at once. A replacement finished copying with none of the 50.
Once both have done so, `can-stop` lets the last witness go, and the anchors that the log skipped go with it before their time.

## Cause

Any three of the four peers counted as enough. That meets every majority only if each of the three has its trail, and one was the other replacement.

## Fix

An offer says whether its sender lacks its own copies. Such a peer is copied, but not counted.
Copying also ends once every peer has been copied, so no replacement waits for another to finish.

## Test

`cargo test -p keelbox-ledger two_replacements_in_five`.

## Cost

Two replacements at once may each copy four trails, not three, and wait for a peer that is down, at most until the locks have run out.
