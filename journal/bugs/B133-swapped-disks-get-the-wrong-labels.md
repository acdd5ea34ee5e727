# B133: swapped disks get the wrong labels

## Found by

The model that tested the operator's tools.

## How it showed

Two unlabelled disks are swapped for 30 s. Each host labels the other's, and then refuses its own until the label is removed.

## Cause

By reading, and not yet confirmed: `look_through` in `mirror/src/hold/leftovers.rs` counts copies that the host has just been refilled with as its
own.

## Fix

None yet.

## Test

Expected to fail, and seen to fail on 0.4.0:

- `test_unlabelled_disks_that_were_swapped_can_go_back` in `tests/clients/bugs/test_host_log.py`

## Cost

None yet.

## What failed

No fix has been tried.
