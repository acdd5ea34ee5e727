# B308: With no leader, a change of mirrors stopped a tenant

## How it showed

A mirror died, and the ledger lost its leader. 20 s later every request got `TRYAGAIN booting`, until there was a leader.

## Cause

The owner drained the tenant for a fence that could not land.

## Fix

The planner starts no drain while it hears no leader of the tenant's group, and each job asks again just before its drain. A leader that is lost within a time-out of the drain can still stop that one tenant.

## Test

`with_no_leader_a_tenant_is_served_and_its_dead_mirror_is_replaced_later`, in `checks/sim/tests/placement/ledger.rs`.

`test_a_move_that_meets_a_lost_leader_stops_no_read`, in `tests/clients/test_ledger_outages.py`, shows the open part, and is expected to fail.

## What is open

Two designs were read through, and neither was built. Resuming a drained generation must undo the mark that ends its early answers, and its pipeline can begin only at a fence.
The other is to hold writes, fence while the generation still serves reads, and let the writes go again if the fence is late. A late fence is then just a takeover's.
That changes every planned move, since the reads that the fence catches must run again, and it needs a model first. Until then the leaderless fault of `tests/independent/injector.py` keeps its retry.
