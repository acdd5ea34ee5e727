# B94: A write after truncating a huge file hung the run

## Found by

The model that tested programs and volumes.

## How it showed

A file of 2.3 million extents was truncated, and at once written at its old end. The run gave no output in 420 s, while the owner kept a processor busy.

## Cause

The truncation and the write were one change, whose transaction had to delete all the old extents at once. The owner collects garbage before it tries a change
again, but this garbage was made by the change itself.

## Fix

A write that lies over 32 MiB past a truncation in the open change starts a new change.

## Test

`tests/clients/test_volume_room.py`: `test_a_huge_file_can_be_truncated_and_written_at_its_old_end`. It takes two minutes, most of them to make the file.

## Cost

Such a write still waits until the garbage is collected. Not measured.

## What failed

The finder's script allows 400 s for its 2.3 million sparse writes, which [B23](B23-zeros-in-an-append.md) has made slower. So the test makes the extents through the protocol.
