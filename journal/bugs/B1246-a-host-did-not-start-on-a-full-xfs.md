# B1246: a killed host served nothing on a full XFS

## Found by

A test in `tests/filesystems`, which failed once.

## How it showed

Another program filled the disk, and the host was killed. After its restart it logged "cannot replay a log file" for as long as the test waited, and took neither reads nor deletes.

## Cause

A replay first renames each log file. XFS can refuse that with no free blocks, and nothing gave up ballast for it.

Each start also emptied the ballast before it allocated it anew. A kill or another program in between left the host with none.

## Fix

The rename gets ballast, as a write does. A start allocates `ballast.new`, and only then renames it over the old file.

## Test

`test_a_host_that_was_killed_starts_on_a_disk_with_no_free_block`.

`a_kill_at_any_step_of_a_start_leaves_the_whole_ballast_and_wastes_no_room`, in `crates/store/tests/ballast.rs`.

## Cost

A start takes the ballast's room twice for a moment. With too little room it puts the renewal off.

## What failed

The first test failed once more after the first fix, in about 50 runs on a very busy machine, and the host seemed to have had no ballast. The test's kill comes after the renewal, so the second cause does not explain that. It did not come back in 60 runs without the second fix, at a load of 90 to 150. A failure now prints what the disk holds.

## Still open

If the ballast has gone, as [another program can bring about](B78-deletes-fail-while-another-program-fills-the-disk.md), a killed host on a full XFS serves no read until there is room. `test_a_killed_host_whose_ballast_has_gone_serves_reads_on_a_full_disk` shows it, and is expected to fail.

A replay cannot skip the rename, which is what stops a clone from acknowledging more from that file. A second ballast that only renames may use would cover one restart. It was not built.
