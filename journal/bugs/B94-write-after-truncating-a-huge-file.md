# B94: A write after truncating a huge file hangs the run (open)

## Found by

The model that tested programs and volumes.

## How it showed

A file of 2.3 million extents was truncated, and at once written at its old end. The run gave no output in 420 s, while the owner kept a processor busy.

## Cause

By reading, the truncation and the write are one change, whose transaction would have to delete all the old extents at once. It is refused as too large, and sent again for ever.

## Fix

None yet.

## Test

`tests/clients/bugs/test_volume_room.py`: `test_a_huge_file_can_be_truncated_and_written_at_its_old_end`, which is expected to fail.

## Cost

None.

## What failed

Nothing was tried.
