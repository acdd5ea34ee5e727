# B2110: an embedded enclave was allowed huge pages without bound

## Found by

The model that tested the fixed run of huge pages, by reading. It was in no release.

## How it showed

The guide's embedded program, which has the C library's allocator, had `THP_enabled: 1` in its status under `/proc`. Before the run it had 0.
A kernel in the mode `always` may then give its whole heap huge pages, and so may an allocator that asks for them. That once [took a host from 59 MB to 1,026](../links-and-memory.md).
The growth itself was not measured again: the test machine's mode is `madvise`.

## Cause

Every Keelbox process forbids huge pages as it starts. The run allows them again, and counts on jemalloc's `thp:never` to keep them from the rest of the heap.
It was reserved in `run_with`, whose caller chooses the allocator.

## Fix

Only `enclave::run` reserves it. `keelbox` and `keelbox-enclave` start through that, and both have jemalloc.

## Test

`pytest tests/clients -k B2110`. It fails on a build with the run and without the fix.

## Cost

An embedded program that does use jemalloc goes without the run's gain.
