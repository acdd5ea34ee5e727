# B1304: a btrfs with room is called full beside a scratch file

## Found by

The model that tried to break the fix of B1085.

## How it showed

A btrfs of 3,000 MiB had 690 free. A neighbour kept writing and deleting a file of 300 MiB. Of the tenant's writes, 8 to 10% got `TRYAGAIN the host's disk is full`. None of 2,392 did before B1085's fix.

## Cause

`btrfs::free_bytes` took pending writes off at once, and saw removals only after a commit. So the scratch file counted twice. Even after a commit of its own, it took off what had been written during that commit.

## Fix

On a short disk, a look that finds over 16 MiB and over a quarter of the free space pending asks for a commit, however recent the last one. After a commit it gives the filesystem's own figure, which was exact at that moment.

## Test

`test_a_scratch_file_does_not_make_a_roomy_btrfs_seem_full` in `tests/filesystems`.

## Cost

Beside such a neighbour a short btrfs commits more often, and a look waits for that.
