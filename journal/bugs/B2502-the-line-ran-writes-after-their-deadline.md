# B2502: a host that woke ran the writes in its line after their deadline

## Found by

The model that tested [the line for writes](../one-thread-for-a-busy-tenant.md). No release had this.

## How it showed

900 connections sent a script each, and their host was paused for 5.2 s amid them. Its sandbox then spent up to 18 scripts' worth of processor time, in 7 runs. With the fix it spent 3.5 at most, as it did before there was a line.
Those writes were applied, and answered `UNKNOWN`. None was seen to land over a newer write, but that is how [B4](B4-woken-host-runs-an-abandoned-write.md) began.

## Cause

A runner looks at the deadline each time before it polls its write. A write in line is run by another task, which went on until the runners' timers had rung and each had withdrawn its own.

## Fix

The line knows each write's deadline, and hands a late one back to its runner unrun.

## Test

`those_whose_deadline_has_passed_in_line_are_told_so`, in `crates/enclave/src/desk.rs`.
