# B1073: an archive in a full store cannot be pruned

## Found by

It was on the list of known bugs, with no script.

## How it showed

`archive forget` failed, and freed nothing.

## Cause

Pruning and `forget` store a new manifest before they delete anything.

## Fix

An archiver keeps a reserve of noise, a sixteenth of the archive's size and at most 1 GiB, and restores it before each round. A pruning or `forget` that cannot write deletes it, and then works in passes.
Each pass moves at most half of the known room, from the emptiest packs first. A round that cannot store a pack deletes those that it has stored, and still prunes.

## Test

`pytest tests/clients -k B1073`. It replaces one whose bucket refused every write whatever was deleted, which is a read-only store and not a full one.

## Cost

That much more space, and one listing in each round. No points are made during the passes.
The reserve must hold the live part of one pack, which is up to 13 MiB, and the pages of one shard. So it can be too small for an archive of under 200 MiB, and an archive that was full before the upgrade has none.

## What failed

Two designs lost by reasoning. Deleting dead packs before the manifest would leave points that name missing objects, and frees nothing where each pack has live pages. Stopping while a disk still has room does nothing for a bucket, or for a disk that others fill.
