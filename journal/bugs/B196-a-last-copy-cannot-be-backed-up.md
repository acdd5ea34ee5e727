# B196: a last copy with a bad dead block could not be backed up

## Found by

The model that tested the operator's tools a third time.

## How it showed

With two copies, the owner gone and a flipped bit in an overwritten value, the mirror takes over and serves every key. Every backup fails.

## Cause

A backup has whole segments. Cleaning would drop that one, but cannot be anchored without a second copy.

## Fix

Where no holder can read a frame, the backup lists the frames that the version needs of that segment, and sends what begins at those. It still fails if the bad frame is one of them.
Each chunk already had its offset, so the format is the same. A restore pads a segment that ends early.

## Test

`test_a_last_copy_with_a_bad_dead_block_can_be_backed_up`, in `tests/clients/test_disks_failing.py`, also restores the backup. `the_live_frames_are_just_what_a_restore_needs`, in
`crates/region/tests/region/damage.rs`, is the seeded test.

## Cost

One more walk of the tree for each damaged segment. 0.4.0 refuses to restore a backup in which a segment ends early.

## What failed

The first guess was that a gap needs a new format.

A search for the next authentic frame was dropped on paper. A disk that read badly only once could then have left a live frame out of a signed backup.
