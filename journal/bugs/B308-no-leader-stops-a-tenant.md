# B308: With no leader, a change of mirrors stopped a tenant

## How it showed

A mirror died, and the ledger lost its leader. 20 s later every request got `TRYAGAIN booting`, until there was a leader.

## Cause

The owner drained the tenant for a fence that could not land.

## Fix

The planner starts no drain while it hears no leader of the tenant's group, and each job asks again just before its drain. If the leader is lost later than that, [the drain is taken back](../taking-a-drain-back.md).

If the followers were cut off before they heard that the fence was committed, the new owner brings them that news (`ledger-client/src/pipe/leaderless.rs`). Each gives its Raft the heartbeat that the leader would have sent.
The witnesses' rules stay as they are: their model already lets a table take any committed prefix at any moment. It needs level 8.

## Test

- `with_no_leader_a_tenant_is_served_and_its_dead_mirror_is_replaced_later`, in `checks/sim/tests/placement/ledger.rs`
- `a_move_or_a_change_that_meets_a_lost_leader_is_taken_back_and_made_later`, beside it
- `a_fence_that_only_the_lost_leader_knows_to_be_committed_stops_no_tenant`, beside it
- `test_a_tenant_is_served_if_the_leader_is_lost_just_before_its_fence`, in `tests/clients/test_ledger_outages.py`
- `test_a_move_that_meets_a_lost_leader_stops_no_read`, beside it, cuts at any point of eight moves. It is expected to fail at times, for what is left

## Cost

With no leader, a dead mirror is not replaced. A move that is taken back holds requests for 0.75 s at first, and a fence that lands after that acts as a takeover.

## What is left

A leader can be lost after a majority has heard its close, and before the owner has its verdict. That tenant stops until there is a leader. It was argued that no fix exists: the fence may have been committed, and a successor
may have acknowledged writes, so the old generation must not answer. If it has not been committed, no new generation may answer. Only a leader can say which holds.

In the simulator, cuts 2 ms apart stop the tenant at two moments of a move. At the eight after those, only the leader knows of the commit, and the tenant is served.

Before the owner brought that news, and with a log of the witnesses' refusals, the cut was made 35 times among 8 moves and 37 times among 24. It stopped a tenant in 1 and 15 of those runs. Each time a majority held that tenant's close: 8 times
with no verdict, and 8 times after it. A witness held a close for 14 ms at the median in those runs, on an overloaded machine. A lost wake-up (B1328) was suspected, but these runs had its fix.

## A second opinion

A reviewing model refuted that argument for reads, on paper. A successor can acknowledge nothing until a majority has stored its fence. So if a majority says, after a read has begun, that its logs have no later fence of the tenant, the old version is still the newest.
If they have only the owner's own change of mirrors, that names the same version. Neither answer needs a leader.

That needs a new question to the witnesses, and a change to their model. It was not built, so the bug is open. Writes would still wait.
