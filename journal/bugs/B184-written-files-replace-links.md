# B184: commands replaced links, pipes and devices

## Found by

The model that tested the operator's tools a third time.

## How it showed

`backup --out LINK` left the old backup on the drive that the link led to. `--out /dev/stdout` would have replaced that device, and `init` copied a linked `authority.toml` into the online folder. 0.4.0 does the same.

## Cause

Each file is written beside its place and renamed over it, whatever was there.

## Fix

One function finds the place. It follows links, and refuses a dangling one, a pipe, a device and `-`.

## Test

`test_a_link_is_written_through_and_a_pipe_is_refused`, in `tests/clients/test_operator_files.py`.

## Cost

None.

## What failed

A replaced file does not keep its owner or mode, on purpose: a secret must not land in a file that somebody else has made ready.

An empty `usage-seen` was taken for a new one for a while, as the finder had asked. The model that read the fix showed that a failed copy then made a total fall, so it is refused again.
