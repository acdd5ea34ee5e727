# B1060: a pruning that outlasts an archive's being put back can hide another archiver's new points

## Found by

The search of `checks/model/src/manifests.rs`. It has not been shown on real processes.

## How it showed

One writer reads all that is live in a shard, to prune it. The store is put back, and another writer adds a point. The first then stores its pack and its manifest. That is whole, has the highest number, and lacks the new point.
By reading, an archiver's next round copies the tenant's present state again.

## Cause

A manifest does not name the one that it was built on, so a whole one from the abandoned branch cannot be told from a true successor.

## Fix

None yet: this is open. It needs a new format, in which a manifest has its base's digest.

## Test

`checks/model/tests/manifests.rs` has the search, which is expected to fail.

## Cost

None.

## What failed

The checks of [B829](B829-an-archive-put-back-during-a-round-was-ruined.md) ask only whether a manifest is whole. Having the model's pruning read and store in one step did not help: the abandoned manifest's pack can be in the state that is put back.
