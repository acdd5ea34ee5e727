# B2002: a waker read the real clock in the simulator

## Found by

`a_seed_replays_exactly`, for early answers. It came with [the order of arrival](../arrival-order.md), and harms only the simulator.

## How it showed

One seed gave six different fingerprints. With logging on, which is slow, it nearly always gave the same one, and that pointed at a real clock.

## Cause

A tenant's task notes the time when it is woken. The simulated network woke tasks from outside their runtime, where tokio gives the real time. A breakpoint on that branch of tokio's clock showed the caller.

## Fix

The network wakes a task within that task's own runtime.

## Test

`cargo test -p keelbox-sim --test early a_seed_replays_exactly`.
