# B308: With no leader, a change of mirrors stopped a tenant

## How it showed

A mirror died, and the ledger lost its leader. 20 s later every request got `TRYAGAIN booting`, until there was a leader.

## Cause

The owner drained the tenant for a fence that could not land.

## Fix

The planner starts no drain while it hears no leader of the tenant's group, and each job asks again just before its drain. If the leader is lost later than that, [the drain is taken back](../taking-a-drain-back.md).

## Test

- `with_no_leader_a_tenant_is_served_and_its_dead_mirror_is_replaced_later`, in `checks/sim/tests/placement/ledger.rs`
- `a_move_or_a_change_that_meets_a_lost_leader_is_taken_back_and_made_later`, beside it
- `test_a_move_that_meets_a_lost_leader_stops_no_read`, in `tests/clients/test_ledger_outages.py`

## What is left

A leader can be lost after a majority has heard its close, and before the owner has its verdict. That tenant stops until there is a leader. No fix exists: the fence may have been committed, and a successor
may have acknowledged writes, so the old generation must not answer. If it has not been committed, no new generation may answer. Only a leader can say which holds.
