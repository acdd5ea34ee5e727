# B32: A new file was dated before an earlier write

## Found by

The model that tested programs and volumes.

## How it showed

An empty file that was made after another was written often had the earlier time.

## Cause

We dated new files by the coarse clock. Since Linux 6.13 the kernel's clock for files runs ahead of that whenever any file gets a fine time.

## Fix

We read the kernel's own clock for files, by touching a pipe.

## Test

`tests/clients/test_volume_order.py`: `test_files_are_dated_in_the_order_of_their_changes`, in both directions.

## Cost

Two system calls for each call to the volume. [The costs](../volume-fixes-cost.md) has the figures.

## What failed

Nothing. The fine clock was not tried, as it errs the other way.
