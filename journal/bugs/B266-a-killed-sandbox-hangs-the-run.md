# B266: A run did not end when its sandbox's first process was killed

## Found by

The model that read the fix of [B262](B262-munmap-on-older-kernels.md), which had made it common on older kernels. With punches, 0.4.0 has it too.

## How it showed

After a SIGKILL of that process, as from the out-of-memory killer, the run stayed and ignored SIGTERM: four times of four on Linux 6.12, and 2 of 46 on 7.3.

## Cause

A dying process flushes its files before its sockets close. The flush waited for us, and we waited for an answer on one of those sockets.

## Fix

One thread holds a socket in a table of its own, which closes at once. The run then shuts the other channels down: `crates/run/src/sandbox/lifeline.rs`.

## Test

`test_a_run_ends_when_its_sandbox_is_killed`, in `tests/clients/test_volume_order.py`. Three of its four cases hung before the fix.

## Cost

Two threads and four descriptors in each run.

## What failed

Nothing.
