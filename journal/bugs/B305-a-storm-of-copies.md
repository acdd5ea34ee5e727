# B305: Hosts that came back had their data copied elsewhere

## How it showed

Hosts that returned from a power cut over 20 s had 65 to 84% of all data copied, and then deleted. A reboot of 25 s had all of that host's data copied, mostly after its return.

## Cause

A mirror was replaced after 20 s whatever its size, or after 1.5 s by a host that had only just started. All tenants were changed at once, and nothing called a copy off.

## Fix

[The planner](../planner.md) waits in proportion to the data, begins copies just ahead of the link, and calls them off.

## Test

The first two of `checks/sim/tests/placement/returns.rs`, and `crates/placement/src/planner/tests` at real size.
