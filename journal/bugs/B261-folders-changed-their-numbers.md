# B261: Folders outside the volume got a new inode number twice a second

## Found by

The model that tested programs and volumes, in plain use.

## How it showed

`tar x` into `/tmp` failed with "Directory renamed before its status could be extracted", three times of three, for an archive with a symbolic link that took a second. Python's `rmtree` failed twice in 160,000 tries. 0.4.0 does the same.

Worse, an incremental `tar` backup of such a folder into the volume exited 0, and restored files into the wrong folders in 7 tries of 24. With the fix it is 0 of 8.

## Cause

The overlays forget unused names every 500 ms, so that the machine's changes show. Their layers are on different filesystems, and overlayfs then numbers a folder anew at each lookup, unless the kernel was built to default to `xino`.

## Fix

Where Landlock can refuse sockets and pipes, the machine is shown through read-only binds. Overlays, where they remain, take their second layer as one for data only, and so
keep every inode's own number. [The design](../home-and-scratch.md#showing-the-rest-of-the-machine) has more.

## Test

`test_folders_keep_their_inode_numbers`, in `tests/clients/test_run_sandbox.py`. `test_the_machines_files_have_their_own_inode_numbers` guards against the first fix.

## Cost

A user namespace before Linux 6.16 allows neither, so there the machine's folders still change their numbers. The manual says so. On 6.12, root had the true numbers, and a user namespace had them for files alone.

## What failed

The first fix set `xino` on every overlay. The model that read it showed two wrong answers in plain use. The machine's files got numbers near 2^62, which JavaScript rounds, so npm's `tar` packed 19 of 20
hard-linked files with another's bytes. And btrfs's subvolumes got the same number as their parent, so `find` and `cp -a` skipped them. 0.5.0 kept `xino` for `/tmp` and `/dev/shm` alone, with both faults there.

Putting both layers of a read-only overlay on one filesystem would keep the numbers small. It needs an empty folder there, and we may make none.
