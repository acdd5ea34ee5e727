# B142: a host took itself for cut off when its neighbour started

## Found by

CI.

## How it showed

All hosts but one were killed, and one of them was started again. When no alert paged any more, the survivor's `/health` still said 503. Asking every 20 ms showed "the other hosts are
out of reach" for 0.1 to 0.3 s, in 7 starts of 8. Meanwhile the survivor would also answer relayed clients `FENCED`.

## Cause

A host is cut off if it misses all its neighbours and the ledger hears one of them. Only the first half had to last a second. A host that starts reaches the ledger before its neighbours
have dialled it again.

## Fix

Both halves must hold together for a second. A real partition is named as soon as before.

## Test

`a_host_whose_dead_neighbour_starts_does_not_take_itself_for_cut_off`, in `checks/sim/tests/placement/starts.rs`. The test that first showed it,
`test_a_hung_replica_and_lost_hosts_page`, is unchanged.

## Cost

A host that misses all its neighbours begins to ask the ledger about them a second sooner.

## What failed

The first guess was that the test asked too early, since an alert can clear before its cause has. A wait was written for that, and dropped when the trace showed the fault.
