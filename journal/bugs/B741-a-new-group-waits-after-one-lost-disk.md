# B741: a new ledger group waited for the operator after one lost disk

## Found by

Seed 1181066 of the simulator, at `48fcc44c`.

## How it showed

A slow disk held up one replica's first start, and the other two began without it. One of those lost its disk. All three then said that the group had lost most of its disks.

## Cause

A formatted disk with no history counted as lost once any peer knew of a commit. That held even for a start which had finished its rounds before there was one.

## Fix

A start judges that of its own disk when it agrees, and its word stands from then on.

A replica that first agrees after a commit, or restarts before it has written anything, still counts as lost until it has caught up. Its disk is the same as one that was formatted again.

## Test

`cargo test -p keelbox-ledger an_unwritten_disk`.

## Cost

None.

## What failed

Having a new group wait until every replica has stored something was rejected, since one slow disk would then stop it.
