# B1304: a btrfs with room is called full beside a scratch file (open)

## Found by

The model that tried to break the fix of B1085.

## How it showed

A btrfs of 3,000 MiB had 690 free. A neighbour kept writing and deleting a file of 300 MiB. Of the tenant's writes, 8 to 10% got `TRYAGAIN the host's disk is full`. None of 2,392 did before B1085's fix.

## Cause

Probably `btrfs::free_bytes`, which takes pending writes off at once, and counts deletions only after a commit.

## Fix

None yet. B1085's fix stays, since without it a program's stores stall for minutes.

## Test

In `tests/filesystems`, under B1085. It is expected to fail.

## Cost

None.
