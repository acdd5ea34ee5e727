# B39: A damaged length aborted a replica

## Found by

The model that reviewed the code.

## How it showed

With bit 40 set in the length of its snapshot, log or witnessed anchors, a replica aborted at every start.

## Cause

Each file was read whole into one buffer. A volume's index was read from wherever its last 8 bytes pointed, and a peer would have fetched such a volume without end.

## Fix

`Folder` reads a file at most 64 MiB past its intact frames, which it checks a megabyte at a time. A volume's index is checked that way before it is read. A fetch stops
at twice the bytes that the catalogue gives for the volume.

## Test

`tests/clients/test_ledger_disks.py`, for each of the four kinds of file. The bound on a fetch has no test.

## Cost

A file over 64 MiB is hashed twice as it is read. Not measured.

## What failed

Nothing.
