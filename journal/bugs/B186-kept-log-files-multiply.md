# B186: kept log files multiplied in power cuts

## Found by

The simulator, in seed 92007359, which never ended.

## How it showed

A refused tenant, three clones on one disk and some thirty power cuts left 8,761 files in the host's log.

## Cause

Since [B122](B122-log-file-eaten-while-copied.md) a replay keeps a file while any tenant lacks bytes, and renames it with no sync. The simulated disk can keep both names in a power cut, so each cut added a share of the files. A real journalling filesystem would keep one name, but could lose the mark that says to keep the file.

## Fix

A replay syncs the folder after it has marked a file.

## Test

`a_file_that_is_kept_while_bytes_are_lacking_has_one_name_and_its_mark_after_a_power_cut`, in `crates/store/tests/failures.rs`.

## Cost

One sync of the folder in a replay that finds such a file.

## What failed

The seed spun in the simulator's own search for unused names, which was quadratic. Mending that only moved the wait.
