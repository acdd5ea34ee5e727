# B122: a log file was removed while the operator copied it in

## Found by

The model that tested the operator's tools.

## How it showed

The runbook ends a refusal by copying a newer disk's log files into the running owner's `log/`. At 1 MB/s the copy reported no error, and the tenant stayed
refused. With `mv` between drives, the acknowledged writes were gone.

## Cause

A refused tenant has the log replayed about once a second. The replay renamed the half-copied file, read what was there, and removed it.

## Fix

A replayed file is not removed if it has grown since it was read, and goes back to the next replay. One that turns up in a running host's log without the zeros
that end a whole file is kept for ten minutes, in case its copy has only paused.

## Test

`test_a_log_file_that_is_copied_in_slowly_ends_a_refusal`, and `a_file_that_is_replayed_while_it_is_copied_in_gives_all_its_commits` in `crates/store/tests/failures.rs`.

## Cost

One `stat` for each replayed file. Clones that share a disk keep each other's empty files for ten minutes.

## What failed

Keeping every file that lacks its end for good would leave one behind after some power cuts. A copy that stands still for over ten minutes is still lost, and so is one
that stands still across the host's start. A tool that makes the file its full length first is not noticed.
