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

## Why a restarted replica must count as lost

Let A lose its disk, B be whole, and C start on a disk that has only been formatted. Perhaps C never stored anything. Or A led, A and C committed a write that B lacks, and C was formatted again. B and C hold the same bytes in both cases, and going on in the second loses that write.

Only B could tell them apart, if a leader counted C for nothing until B had stored that C is in use. Then a new group in which B fails first would stop instead.

## A second opinion

A reviewing model refuted the limit. Each format could write a random id, which a peer notes in the first rounds and syncs lazily. The same id would then mean that the disk was not formatted again. So the rest is open, and has no test.
