# B306: With two hosts lost, every tenant waited for the last copy

## How it showed

All of a cell's tenants took writes again at about the same time, which at 1.2 TB is after half an hour.

## Cause

Their copies shared the link evenly, a piece each in turn.

## Fix

A link serves [a few tenants at a time](../planner.md#copies-in-turn). A generation that is far from its first whole mirror holds writes back, where one used to stall for 5 s and end it.

## Test

`with_two_hosts_lost_a_tenant_with_a_waiting_write_gets_its_copy_before_the_idle_ones`, in `checks/sim/tests/placement/returns.rs`.
