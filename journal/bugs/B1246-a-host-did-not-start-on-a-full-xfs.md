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

## Still open

With the fix, that test has once failed in the same way, in about 50 runs on a very busy machine. The renames failed too quickly to have given up any ballast, so the host seems to have had none. Why is not known. A failure now prints what the disk holds.

By reading, there is one way to lose it: `Ballast::renew_once` empties the file at each start before it allocates it anew, and a kill can come in between. The test's kill comes later than that.
