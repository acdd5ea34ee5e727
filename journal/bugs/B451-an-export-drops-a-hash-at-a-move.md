# B451: `records export` left out a large hash if the tenant moved

## How it showed

The export exited 1 with `ERR invalid cursor` for a hash of 300,000 fields, after a `tenant move`. The manual says that a copy rides that out.

## Cause

A tenant's cursors end when it moves. The scan of keys started again, but the scan of a hash's fields took the error for one that no retry can mend.

## Fix

A lost cursor is its own kind of trouble, and the key is read again from its start.

## Test

`test_an_export_of_a_large_hash_outlasts_a_move`.
