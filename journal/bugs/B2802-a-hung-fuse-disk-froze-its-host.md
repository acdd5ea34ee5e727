# B2802: a hung FUSE disk froze its whole host

No release has it. It came with [reading files on tmpfs at once](../the-tail-at-15000.md#the-change).

## Found by

Reading that change, and then a trial. A host of two threads had its folder on `bindfs`, and four tenants with 32 MB each of values of 2,000 bytes. It was restarted, `bindfs` was paused, and three tenants each read an uncached value.

| Build | The fourth tenant's `PING`, and its `GET` of a cached value |
|---|---|
| Before the change | Answered at once |
| With it, twice | No answer in 5 s. A thread that runs requests was in `fstatfs` |
| With the fix, twice | Answered at once |

## Cause

When a filesystem refused a read that must not wait, the host asked `fstatfs` whether that was tmpfs. FUSE refuses such reads too, and passes `fstatfs` to its server. So a thread that must never wait for the disk did so on each uncached read.

## Fix

It asks for the file's seals instead. Only files in memory have those, and the kernel answers without calling the filesystem.

## Test

None fails without the fix, since that needs a FUSE server that can be paused. `a_file_in_memory_is_read_without_waiting` shows that tmpfs is still recognised.
