# B196: a last copy with a bad dead block cannot be backed up

## Found by

The model that tested the operator's tools a third time.

## How it showed

With two copies, the owner gone and a flipped bit in an overwritten value, the mirror takes over and serves every key. Every backup fails.

## Cause

A backup has whole segments. Cleaning would drop that one, but cannot be anchored without a second copy.

## Fix

None. Any host that can be a mirror ends it.

## Test

`test_a_last_copy_with_a_bad_dead_block_can_be_backed_up`, in `tests/clients/bugs/test_failing_disks.py`, which is expected to fail.

## Cost

None.

## What failed

Nothing was built. A backup with a gap needs a new format, and a restore that opens a segment with one. The frames after a damaged header can be found only from the tree.
