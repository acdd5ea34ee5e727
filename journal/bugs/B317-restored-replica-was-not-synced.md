# B317: A replica's restored disk was lost in the next power cut

## Found by

`tests/independent/apps.py`, on `972f8107`.

## How it showed

The script put an old copy of one replica's folder back, with no sync, as `cp` does. That replica started and caught up. Four seconds later the power was cut, and another replica's disk was emptied.
The first came back with "snapshot is damaged at byte 0". So two of three were lost, and the group waited for its operator (R38). No answer was wrong.

## Cause

A start synced its folder and the last frames of its log, which are all that a crash of its own can leave unsynced. It took the snapshot and the older files for durable, and voted on them.
The simulator never showed it, since its `rewind` is durable.

## Fix

A start syncs every file in its folder before it reads any.

A host has the same gap, and keeps it: it believes its note of how far each segment was synced. A sync for every segment of thousands of copies would slow each restart, and a damaged copy is healed from the other two.
So a host's disk that was copied back counts as the one bad disk until the system has written it, which takes about 30 s.

## Test

`a_disk_that_was_copied_back_without_a_sync_outlasts_a_power_cut_after_its_start`, in `crates/ledger/src/store/tests/lost.rs`.
