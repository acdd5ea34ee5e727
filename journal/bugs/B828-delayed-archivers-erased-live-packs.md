# B828: delayed archivers made a manifest again, and erased live packs

## Found by

The model that tested the archive.

## How it showed

One archiver's `PUT` and another's `GET` were held up, beside a third that went on. The second then deleted packs that the archive needed, and exited 0.

## Cause

Old manifests are deleted, so a late `PUT` can create a number again. Such a manifest is never the highest, and was thought to be harmless. But a reader that had listed the real one read the false one, built on it, and pruned there.

## Fix

A manifest counts only if it is the highest in a listing made after it was read or written. A pruning also works out what is in use from its last manifest, and no longer from what it saw along the way.
[The archive's manifests](../archive-manifests.md) has the design and the model.

## Test

`pytest tests/clients -k B828` has a recovery read a manifest that was made again. `checks/model/tests/manifests.rs` covers the writers.

## Cost

A reader lists a changed shard twice. A pruning reads the shard's pages a third time.

## What failed

A listing after the read alone is not enough. The model shows a `PUT` that arrives twice, and so brings back the very manifest that a late writer had built on.
