# B3411: Long writes through `keelbox connect` get `UNKNOWN` on a healthy fleet

## Found by

A model, testing [B3400](B3400-a-long-write-on-a-slow-path-ran-again.md)'s fix, of which it is a cost.

## How it showed

Each writer sent one `RPUSH` with default redis-py. The manual said that 30 Mbit/s was enough.

| Writers | Passed before that fix | Since |
|---|---|---|
| 6 of 12 MB, sharing 100 Mbit/s | 10 of 12 | 0 of 12 |
| 20 of 12 MB, sharing 400 Mbit/s | 22 of 40 | 0 of 40 |
| 1 of 25 MB, at 32 Mbit/s | 1 of 3 | 0 of 3 |
| 6 of 12 MB, sharing 400 Mbit/s | all | all |

Each failure said "UNKNOWN the tenant's owner was lost before it answered". No owner was lost, and none of those writes ran. 30 MB passed alone at 40 Mbit/s, and pipelines of that size at 8 and 20.

## Cause

By reading: `crates/resp/src/conversation/lag.rs` takes the stall of a request's last 10 MiB off its 4 s, and the deadlines of `keelbox connect` come 0.6 s sooner. The rate that counts is each writer's share of the path.
The batch is sent with its time nearly spent, while its tail is still on the way, so the silence counts as a lost owner.

## Fix

The 10 MiB were 4 in the client's socket and 6 in ours. `keelbox connect` now keeps its own to 256 KiB, so only the stall of the last 4.25 MiB counts. B3400's rule is the same.

A batch whose end has not been handed to the tunnel is in no doubt when its owner is given up. It gets `TRYAGAIN`, at a relay too.

## Test

`connects_small_sockets_leave_a_long_write_time_on_a_way_of_16_mbit`, in `crates/resp/src/conversation/tests/lag.rs`, and `pytest tests/clients -k B3411`.

## What is left

By arithmetic such a request still needs about 15 Mbit/s through `keelbox connect`, and 30 from a host that relays it. A host's sockets cannot be made so small, since its clients may be far away.
One whose end arrives just as its time runs out still gets `UNKNOWN`.
