# B1246: a killed host served nothing on a full XFS

## Found by

A test in `tests/filesystems`, which failed once.

## How it showed

Another program filled the disk, and the host was killed. After its restart it logged "cannot replay a log file" for as long as the test waited, and took neither reads nor deletes.

## Cause

A replay first renames each log file. XFS can refuse that with no free blocks, and nothing gave up ballast for it.

## Fix

The rename gets ballast, as a write does.

## Test

`test_a_host_that_was_killed_starts_on_a_disk_with_no_free_block`.
