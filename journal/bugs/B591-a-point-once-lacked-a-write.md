# B591: a point once lacked a write that was acknowledged just before its time

## Found by

`test_every_point_is_a_true_state_whatever_is_killed`, once, in a full run of the tests. The archive was not kept.

## How it showed

A point had 891 writes, where the client had timed 892 acknowledgements before the point's `time`. Writes were about 9 ms apart. The tenant had failed over 0.2 s earlier.

## Cause

Unknown. An owner reads a time that has passed, and only then pins its newest sealed version. So the ledger's time would have had to be about 6 ms ahead of the client's clock.

## What was tried

| Guess | Check | Result |
|---|---|---|
| The wrong point was chosen | Every point of 32 runs was recovered | That found [B590](B590-a-recovery-took-the-wrong-point.md), which gives this test too many writes, and never too few |
| The ledger's time ran ahead | `TIME` against the wall clock every 10 ms, under the same faults | Never ahead, in 92 runs |
| A failover gave a reply too many, so that each later one came early | No write may be answered in under a round trip | None was, in those runs |
| A recovery dropped the last commit | Each point's version against its count of writes | They agreed, in 24 runs |
| The machine's clock was set back, which the ledger follows at half speed | The wall clock against the monotonic one, during the first of those runs | No step was seen. This would fit, but nothing shows it |

The test's message now has the whole point, its neighbours, and the times of the writes around it.
