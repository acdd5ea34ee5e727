# B2444: in a flood, redis-py can hear nothing for 5 s, and writes twice

0.8.0 has it too. A write should be answered within about 4 s, so that no stock client sends it again.

## Found by

Two hosts of two threads shared two cores, and each host's 133 tenants were offered 100,000 writes a second for 6 s. Another tenant's redis-py clients, at their defaults, sent pipelines of 3,000 `INCR`s, half of them relayed.
Each client had a counter of its own. It was a debug build, on a machine with a load average over 100.

| Build | Clients at once | Those whose counter was too high |
|---|---|---|
| 0.8.0 | 6 | 3 of 12 |
| With refusal by age | 6 | 0 of 12 |
| The same | 12 | 17 of 36 |
| The same, before [B2440](B2440-parallel-bulk-loads-are-refused.md)'s fix | 12 | 14 of 36 |
| The same, at 1,200 writes a second | 12 | 0 of 12 |

Each of them had logged a time-out after 5 s with no reply, and had sent its pipeline again.

## Cause

Nothing bounded a task's wait for a turn. The tenant had under 1% of a thread, and its twelve connections took turns at that. The replies of writes that had run, and every timer that should have refused the rest, waited for the connection's next turn.
Input was also dated when it was read, so that wait did not count towards its age.

## Fix

[Overdue turns](../overdue-turns.md). In the same trial, 11 and 12 of 12 counters were too high before, and 0 of 36 after.

## Test

`a_connection_is_heard_in_time_and_loses_no_proper_turn_by_that`, in `crates/shares/src/processor/overdue.rs`. `scripts/bench flooded-pipelines` measures the silence on a real fleet.

## With thousands of connections

A model that tested the clients showed it on 0.9.0 with a lone `RPUSH`, beside 2,000 connections of its own tenant. That trial passed with overdue turns. But a round of those grows with the connections too, which a seeded test showed. [Pressing turns](../overdue-turns.md#pressing-turns) bound it.
