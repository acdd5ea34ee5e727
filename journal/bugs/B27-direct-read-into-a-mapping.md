# B27: A direct read into a mapping lost its bytes

## Found by

The model that built the single cache of a file, which wrote it down in [its notes](../volume-one-cache.md).

## How it showed

Under truncations each millisecond, up to 908 KiB of 16 MiB that had been read never showed.

## Cause

The kernel pins the pages before it calls us, and makes them dirty after our answer. A truncation or a punch drops them in between, pinned or not.

## Fix

A direct read fails with `EINVAL` if its buffers lie in a shared, writable mapping of the volume: `crates/run/src/volume/fuse/direct.rs`.

It also fails where a container forbids the look at `/proc/PID/maps`.

We never hear of a read from outside the volume, so no such descriptor keeps the flag: `crates/run/src/sandbox/direct_calls.rs`. The seccomp listener stops each call that asks for it.
For `F_SETFL`, `keelbox run` takes a copy of the descriptor and sets the other flags. For an `open`, it lets the caller make the call, holds it with `ptrace` on its way back, and clears the flag.

## Test

`tests/clients/test_volume_pages.py`: the tests marked B27, and `tests/clients/test_run_direct.py`. The first replace one that checked only that the read ends. On 0.4.0 the truncations lost bytes, and the punches did not.

## Cost

Such a read used to work while nothing was truncated. While any file is open for reading and writing, each direct read also reads its caller's list of mappings. Not measured.

Each `openat2`, and each call that asks for direct reads, now waits for a thread of `keelbox run`. A caller that is already traced cannot be held, so it gets `EINVAL`, on the volume too.

## What failed

Failing only the reads that meet a truncation was weighed. We see neither the pinning nor the end of the dropping, so it cannot be told.

For a read from outside the volume, these were weighed and not built:

| Way out | Why not |
|---|---|
| Have the truncation wait for such reads | Another can pin its pages between our answer and the dropping |
| Refuse `O_DIRECT` outside the volume | It would stop `dd iflag=direct`, which loses nothing |
| Open the file for the caller, and hand it the descriptor | We would have to copy its users, groups, root and Landlock rules, and what `/proc/self` means to it |
| Fail the truncation while a process has both a mapping and such a descriptor | Truncation is promised to work, and each one would have to read every process's mappings |
