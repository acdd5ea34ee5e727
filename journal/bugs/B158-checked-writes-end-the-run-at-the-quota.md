# B158: a checked write into a hole ended the run at the quota

## Found by

The model that tested programs and volumes.

## How it showed

At the quota, a program wrote 10 bytes into a sparse file, and later just under 1 MiB that only just fitted. The second write was admitted, and the run ended with 75.

## Cause

A write was admitted by its bytes, and its pages again by whole blocks. The grace between the two was charged a whole piece, and freeing room did not reset it.

## Fix

A write to a file that can be mapped is admitted by the blocks that it can touch. The grace is charged only what passes the room, and starts again whenever a call finds room.

## Test

`test_writes_into_holes_that_only_just_fit_do_not_end_the_run` in `tests/clients/test_volume_room.py`.

## Cost

A write to a file that is open for reading and writing is refused up to 8 KiB earlier.

## What failed

Nothing.
