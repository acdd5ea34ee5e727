# B2501: a tenant's busy readers starved its own writes

## Found by

The model that tested [the line for writes](../one-thread-for-a-busy-tenant.md). No release had this.

## How it showed

On a host of four threads, 200 connections pipelined `SINTERCARD` while 100 of the same tenant's pipelined 20 `ZADD` each. The median pipeline of writes took 2.3 to 2.9 s in four runs, and about a fifth of the writes got `TRYAGAIN` or `UNKNOWN`.
Before there was a line they took 0.5 s, and none failed. These were debug builds on a busy machine.

## Cause

A tenant's tasks take turns. A writer spent its turn on joining the line, and the task that served the line then got one slice in each round, like any one reader. So a hundred writers shared one connection's time.

## Fix

That task stays ahead of its tenant's older ones. It cannot starve them, since each of its jobs takes a turn of theirs to hand in. Other tenants are let in after each slice, as before.
The median was then 0.16 to 0.36 s in three runs, and no write failed.

## Test

`the_line_does_not_wait_a_round_of_its_tenants_other_tasks_for_each_slice`, in `crates/enclave/src/desk.rs`.
