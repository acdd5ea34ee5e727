# B308: With no leader, a change of mirrors stopped a tenant

## How it showed

A mirror died, and the ledger lost its leader. 20 s later every request got `TRYAGAIN booting`, until there was a leader.

## Cause

The owner drained the tenant for a fence that could not land.

## Fix

The planner starts no drain while it hears no leader of the tenant's group, and each job asks again just before its drain. A leader that is lost within a time-out of the drain can still stop that one tenant.

## Test

`with_no_leader_a_tenant_is_served_and_its_dead_mirror_is_replaced_later`, in `checks/sim/tests/placement/ledger.rs`.
