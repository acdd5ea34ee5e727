# B3140: a reload made a recovery call its good source damaged

## Found by

A model, testing the archive.

## How it showed

A host was reloaded while it built a recovery, a clone or a restore. The command failed for good with "the backup is not whole", though `verify-backup` passed the file.

## Cause

The successor emptied the scratch folders as it started, while its predecessor still worked in them.

## Fix

Each job has a folder that is named for its process. A process removes the others' only once it has no predecessor (`node/src/admin/scratch.rs`).

Blaming the disk for every fault that shows after the chunks are written was rejected, since a forged point shows only then, and would be tried again until the time-out.

## Test

`pytest tests/clients -k B3140`.
