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
| A stale owner read a fresh time and pinned its older version | Reading | It signs only after the ledger has confirmed the pinned generation, by a question sent after the time was read |
| Rounding, or the test's own times | Reading | The ledger rounds down, and the test times an acknowledgement after it has come. Both can only excuse a write |
| A repeated write ran late, and set the count back | Reading | The next write's key would remain, and the test would have failed on a mixed state |

The run was of `3ae72d3c`, which lacks the fixes of B590 and [B318](B318-a-pause-put-the-time-ahead.md). Neither explains it: B318 spoils one of a replica's samples, and in a group of three it takes two to move an estimate ahead.

A step back of every clock does give this symptom: the ledger's time never goes back, so for a while it dates points ahead of the clients' clocks.

The test's message now has the whole point, its neighbours, and the times of the writes around it.

## Fix

From level 8 on, a point is dated no later than the later of its owner's and its archiver's wall clocks. An earlier date claims less, so it is always true, and one wrong clock changes nothing.
This removes the one known way to the symptom. That it was the cause of the first sighting is not shown.

A point that was made before the step keeps its date. Clients then live through that time again, and their writes are not in it. No fix can exist for that: the run is the same, up to the signing of the point, as one in which the clocks never step.

## Test

`pytest tests/clients -k B591`.

## Cost

After a step back, the lag is too high by up to the step.

## A second opinion

A reviewing model tried to refute the limit for points that are already signed, and could not.

## A limit

One more try at refuting it: a recovery could pass over points whose `time` is later than a later point's, since that shows a step. But the step shows only once a later point exists, and the operator may mean the first passing of that time, for which the point is right. So it stands. [The manual](../../docs/internals/archive.md#recovering-a-tenant) states it, and a test asserts that such a point keeps its time and lacks the later write.

The first sighting was never traced. If `test_every_point_is_a_true_state_whatever_is_killed` fails again with no step of the clock, this is open again.
