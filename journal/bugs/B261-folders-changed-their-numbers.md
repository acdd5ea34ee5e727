# B261: Folders outside the volume got a new inode number twice a second

## Found by

The model that tested programs and volumes, in plain use.

## How it showed

`tar x` into `/tmp` failed with "Directory renamed before its status could be extracted", three times of three, for an archive with a symbolic link that took a second. Python's `rmtree` failed twice in 160,000 tries. 0.4.0 does the same.

Worse, an incremental `tar` backup of such a folder into the volume exited 0, and restored files into the wrong folders in 7 tries of 24. With the fix it is 0 of 8.

## Cause

The overlays forget unused names every 500 ms, so that the machine's changes show. Their layers are on different filesystems, and overlayfs then numbers a folder anew at each lookup, unless the kernel was built to default to `xino`.

## Fix

Every overlay is mounted with `xino=on`.

## Test

`test_folders_keep_their_inode_numbers`, in `tests/clients/test_run_sandbox.py`. All six cases failed before, with and without a user namespace.

## Cost

The machine's files have inode numbers above 2^53 in the sandbox, as they already had on kernels that default to `xino`. JavaScript must ask for them as `bigint` to tell them apart.

## What failed

Putting both layers of a read-only overlay on one filesystem would keep the numbers small. It needs an empty folder there, and we may make none.
