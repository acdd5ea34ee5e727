# B672: the independent check expected service from a tenant that was caught in a move

## Found by

`local_faults.py --brief`, once. With every link between replicas cut, the injector's tenant gave `TRYAGAIN` for 90 s.

## Cause

An earlier fault had emptied the tenant's host. A tenant goes home once its host has been well for 10 s, and the cut came 10 s after that host's start. An owner takes 1 s to notice that the leader is gone, so it had drained the tenant, and the fence then waited.

That is the limit that [B308](B308-no-leader-stops-a-tenant.md) left, and the manual says that a move waits for a leader. So the check asked for more than is promised. Of ten cuts aimed 8.0 to 10.7 s after such a start, four caught the move.

## Fix

At each cut the check starts one `status`, which asks the hosts after 2 s. If that shows its tenant in a planned fence, the check heals the cut, requires service and an audit, and cuts again, up to three times.
It passes only after a cut in which the tenant was served with no leader. Its timing, load and limits are otherwise as they were, and every request is still judged.

## What else was considered

Neither was built. Waiting for the fleet to rest before the cut would no longer show that a move which falls due later is held back.
An owner could ask the leader just before each drain. That would shorten the second to a few round trips, but the leader can still be lost between the answer and the fence.
