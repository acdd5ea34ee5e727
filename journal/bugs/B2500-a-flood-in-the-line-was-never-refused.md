# B2500: a flood of writes that read first was never refused

## Found by

The model that tested [the line for writes](../one-thread-for-a-busy-tenant.md). No release had this.

## How it showed

100 connections offered one tenant 200,000 `ZADD` a second for 4 s. A host of two threads refused the old ones, and was done 0.9 s after the flood. A host of four refused none, and took 1.9 to 4.3 s in three runs.
It did refuse a flood of plain `SET`. These were debug builds on a busy machine.

## Cause

[Overload](../overload.md) was judged by the scheduler's queue alone. With a second thread for requests, the connections waited in the tenant's line instead, and that queue was often empty.

## Fix

The line measures its own spell without a break, by the same rule as the scheduler. After a second, it tells each task that it serves how many were waiting. Eight are a crowd.
The same flood then ended 0.3 s after its cause, in both of two runs.

## Test

`a_long_line_that_lasts_is_a_crowd`, in `crates/enclave/src/desk.rs`.
