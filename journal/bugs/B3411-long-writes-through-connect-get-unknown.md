# B3411: Long writes through `keelbox connect` get `UNKNOWN` on a healthy fleet

## Found by

A model, testing [B3400](B3400-a-long-write-on-a-slow-path-ran-again.md)'s fix, of which it is a cost.

## How it showed

**It is open.** Each writer sent one `RPUSH` with default redis-py. The manual said that 30 Mbit/s was enough.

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

None has been tried. The finder suggested only that the manual say 40 Mbit/s for each such request, which it now does. A batch whose time is too nearly spent could be refused with `TRYAGAIN` before its end is sent, but the write would still fail.

## Test

`pytest tests/clients -k B3411`, which is expected to fail. It shows the needless `UNKNOWN`, at 16 Mbit/s, and not the least rate that passes.
On a starved machine, three writes in five passed at 32 Mbit/s, and two in twenty got `TRYAGAIN` at 16. So it makes up to three.
