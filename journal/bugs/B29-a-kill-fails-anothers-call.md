# B29: One process's kill fails another's call

## Found by

The model that built the single cache of a file, which wrote it down in [its notes](../volume-one-cache.md).

## How it showed

In the storm, a worker is killed inside `munmap` or `fallocate`. Another's write, sync or close then fails with `EINTR` or `EIO`, though the bytes are kept.

## Cause

Linux sends a file's times in a call that the kill withdraws, and records that as a failed write-back.

## Fix

None. Linux would have to force that call, or not record its `EINTR`.

## Test

`tests/clients/test_volume_storm.py`: the storm in which workers are killed, which counts as an expected failure when it meets the bug.
`test_a_kill_fails_no_other_processs_write`, in `tests/clients/test_volume_pages.py`, aims at it directly.

## Cost

None.

## What failed

The notes list six ways out. One more was weighed and not built: our own sync sees the error before any output leaves, and could end the run. That would
make an ordinary kill fatal to the whole program, though no byte is wrong. The source of 6.12 shows no other way: nothing that a server can set keeps a written file's
times clean, or has that call forced.

It depends on timing. On Linux 7.3, eight storms and three small programs once did not show it. Later, on a busy machine, both tests showed it in each of three runs.

## Settled in 0.6.0

What is left is a limit, and will not be fixed: it is how Linux behaves, and no acknowledged byte is lost. See [settled limits](../settled-limits.md) for where it is stated, and what its test now asserts.
