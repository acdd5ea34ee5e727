# B1066: two archivers in step never noted a deletion

## Found by

The model that tested the operator's tools.

## How it showed

On a slow store every commit of both counted as failed, so neither noted deletions or pruned. The fix of B829 brought this, so no release has it.

## Cause

The loser found the winner's manifest whole and deleted the one before. The winner then missed that one, and a failed commit ended the shard's round.

## Fix

A writer whose base is gone checks that its own manifest is whole. The model has the same step. A writer that loses the race for its points goes on with the rest of its round.

## Test

`a_commit_counts_though_another_archiver_catches_up_at_any_request_of_it` in `crates/archive/src/tests.rs`.

## Cost

The winner of such a race reads the shard's pages.

## What failed

Nothing.
