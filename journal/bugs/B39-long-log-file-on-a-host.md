# B39, on a host: a damaged length had a log file read whole

## Found by

The model that reviewed the recent changes.

## How it showed

With bit 40 of a log file's length set, the host read a terabyte of zeros at its start, and served nobody meanwhile.

## Cause

The reader searched up to the length that the disk gave.

## Fix

The writer never goes past 256 MiB in a file, whatever its settings, and the reader stops there. The host's other files were looked at for the same
mistake. Its heads, usage, label and notes were already read up to a limit, and segments by their frames.

## Test

`test_a_damaged_length_does_not_hold_up_the_start`, and `a_damaged_length_does_not_have_a_terabyte_read` in `crates/store/src/log/reader.rs`.

## Cost

None.

## What failed

Nothing.
