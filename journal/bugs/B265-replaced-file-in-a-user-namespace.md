# B265: In a user namespace, a file that is replaced beside a mount never shows

## Found by

The model that tested programs and volumes, in plain use.

## How it showed

A run without `CAP_SYS_ADMIN` read a file of the machine, in a folder with a mount below it. The file was replaced, and 5 s later the program still read the old bytes. The manual promised the new ones within a second. 0.4.0 does the same. The volume is not affected.

## Cause

No overlay in a user namespace may uncover what a mount hides. So such a folder's entries are listed once and mounted one by one, and only overlays are refreshed. By reading, the entries of `/` are alike for root too.

## Fix

The folder is mounted whole, and Landlock refuses its sockets and pipes. [The design](../home-and-scratch.md#showing-the-rest-of-the-machine) has more.

## Test

`test_a_replaced_file_is_seen_beside_a_mount_in_a_user_namespace`, in `tests/clients/test_run_sandbox.py`.

## Cost

It remains on kernels whose Landlock cannot refuse a socket, and beside a mount in a folder below `/tmp` or `/dev/shm`. The manual says so.

## What failed

These were weighed for 0.5.0, which had no fix:

| Way out | Why not |
|---|---|
| Mount the folder whole | Its sockets and named pipes would lead out of the sandbox |
| Mount each new entry as it appears | The machine's tree has left the sandbox's namespace by then, and Linux mounts nothing from outside it. Keeping the tree would keep a way out |
| Copy each new file in | It takes memory without bound, and cannot show a new folder |
| Serve such folders through FUSE | It would work, and is a new filesystem |
