# B262: Before Linux 6.16, a later call could pass the stores of a `munmap`

## Found by

The model that tested programs and volumes, on Debian's 6.12 under qemu.

## How it showed

A program stored into 600 pages, unmapped them, and renamed a marker. After 4 kills of 10 the marker was there, and up to 138 pages were old. Linux 7.3 never showed it.

## Cause

Such a kernel writes back copies, and `munmap` returns once they are queued. Only 64 go out at a time, and a rename does not join that queue.

## Fix

On such a kernel, while any file could be mapped, each change first sends a mark through that queue and waits for it: `crates/run/src/volume/fuse/earlier_stores.rs`.

**A part is a limit.** A sync or truncation of the same file at that moment holds the copies in a second queue, which the mark does not join.

## Test

`test_stores_come_before_a_call_that_follows_munmap`, in `tests/clients/test_volume_order.py`. It can fail only on such a kernel, with `scripts/test-kernel`.
On 6.12 it failed before the fix and passes now. The finder's script showed the bug after 5 kills of 8 before, and none of 24 now.

`test_stores_come_before_a_later_call_while_their_file_is_synced` shows the open part on 6.12. The syncing process is starved of processor time, so it keeps the copies back for long. That case exists only on such a kernel, and asserts what the manual states: the order holds if the program calls `msync`.

## Cost

On Linux 6.6 to 6.15, each write or other change makes a round trip through the sandbox's first process while a file is open for reading and writing. Small writes took about twice as long on 6.12 under qemu, and about seven times as long on 7.3 with that code switched on: one run each, on a busy machine.

## What failed

A direct read waits for the second queue too, but takes the file's lock, which the waiting change may hold. A seek to the end takes only that lock, so each change could pass the locks of the files that no waiting change holds. That was not built. The run would have to know every lock that each waiting call holds, and one mistake hangs the volume. Each change would also visit every file that is open for writing.

Two first tests passed without the fix. They used Python's `mmap`, which closes a descriptor after `munmap`, and a close waits for the pages.

In 0.6.0 the rest was [called a limit](../settled-limits.md), since no acknowledged byte is lost. That stands. `munmap` is no sync on ext4 either, the manual asks for `msync`, and demanding Linux 6.16 would shut out too many machines.
