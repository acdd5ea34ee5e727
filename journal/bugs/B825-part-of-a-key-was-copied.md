# B825: a copy left a part of a large key, and exited 0

## Found by

The models that tested the archive and the specifications.

## How it showed

A second run, a late request or an eviction took a draft away. The next page began it afresh, and that tail was renamed to the key.

## Cause

All tries and runs shared one draft for a key, and only a list's was counted.

## Fix

Each try has a draft with a random name. Before the rename, its length must equal the members that the target said were new, for every type. A key is named and left out after three lost drafts.
A run first removes earlier runs' drafts. An export exits 1 if the target has evicted any key meanwhile. A key that has gone from the source by the end is dropped with its draft.

## Test

`test_a_draft_that_the_target_drops_leaves_no_part_of_a_key`, in `tests/clients/test_import_export.py`. It fails on 0.7.0.

## Cost

Up to two more round trips for each large key, less one that is saved, and one scan of a target database that has keys.

## What failed

Nothing else was built. Counting the members sent would be wrong, since a scan can give one twice. A request that arrives after the command has ended can still leave a stray draft.
