# B3005: a pause of 0.25 s silenced one tenant for 20 s

## Found by

A model, testing the limits.

## How it showed

On 0.9.0, a host with 100 busy tenants was paused. The tenant whose slice that interrupted got no answer for 20 s, and its `INCR` counted twice.

## Cause

A slice is timed by the clock, so the pause was charged to that tenant, which then waited until every other had had as much. [Overdue turns](../overdue-turns.md) stopped the second write, but left it two requests a second on each connection.

## Fix

A slice counts for 10 ms at most, which is twenty times its proper length. The thread's own processor time was not used: it takes a system call, and may include what a hypervisor steals.

## Test

`a_pause_of_the_host_does_not_cost_the_tenant_that_it_interrupts_its_turns` in `crates/shares/src/processor/overdue.rs`.

## Cost

A slice that really takes longer is partly free. Beside 100 busy tenants on one thread, the interrupted one still waits up to a second for its next proper turn. [Long work](../../docs/internals/shares.md) is still charged by the clock.
