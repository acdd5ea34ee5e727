# B1060: a pruning that outlasts an archive's being put back can hide another archiver's new points

## Found by

The search of `checks/model/src/manifests.rs`. It was later shown on real processes, with `archive forget` as the late writer.

## How it showed

One writer reads all that is live in a shard, to prune it. The store is put back, and another writer adds a point. The first then stores its pack and its manifest. That is whole, has the highest number, and lacks the new point.
By reading, an archiver's next round copies the tenant's present state again.

## Cause

A manifest from the abandoned branch was known only by its missing packs. It missed none if it needed no older pack, and its own was stored after the archive went back, or it had none.

## Fix

Every manifest names a pack of its own, if only one with an empty run. Its writer stores that pack, then looks for the manifest that it builds on, and only then sends its own.
If the store goes back before that look, the writer stops. If it goes back afterwards, then either the pack is gone, or the state is from after the pack was stored, and so is on the writer's own branch. The format is unchanged.

## Test

`pytest tests/clients -k B1060`, and `checks/model/tests/manifests.rs`, whose search fails without the look.

## Cost

One more `GET` for each commit, and a pack of one byte for a commit that changes no tenant.

## What failed

The checks of [B829](B829-an-archive-put-back-during-a-round-was-ruined.md) ask only whether a manifest is whole. Having the model's pruning read and store in one step did not help.
A new format, in which a manifest has its base's digest, was thought to be needed. It would not have been enough, since the base is deleted, and a loser's late manifest looks like one of another branch.
