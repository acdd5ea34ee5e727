# B2220: one slow replica stops its whole group's riding

**Fixed.** The fleet has not been timed again.

## Found by

The model that [timed the whole fleet](../where-the-time-goes.md).

## How it showed

On 300 hosts with no loss, 26% of commits rode, and the median write took 47.5 ms. With 0.8.0 on the same machines all rode, and it took 44.3.

What a group's replicas were sent followed the time that its worst replica lost to the hypervisor. With 0.8.0 the mean was 431 Mbit/s.

| The worst replica lost, cores | 0.17 | 0.28 | 0.75 | 1.4 | 1.5 | 2.0 | 2.0 | 2.2 | 2.4 |
|---|---|---|---|---|---|---|---|---|---|
| Mbit/s to each replica | 387 | 319 | 237 | 115 | 141 | 85 | 85 | 80 | 72 |

The first group lacks one replica's figures. In one of the groups at 85, the other two replicas lost only 0.1 cores each, and they are all that a write needs. A starved host stops its own riding too: in one group, the machines that lost 2.6 cores or more had no riders.

## Cause

Cargo had to fit the budget of every link that answered, and a replica that is short of processor looks like a narrow link. That rule was [chosen](../narrow-links.md) before a host could spread over several links, when a majority's rule cost 12 to 23 ms of p99 under loss.

Pauses alone do not show it in the simulator, since the answers then come together and no queue stands. A delay that varies does.

## Fix

A commit rides if a majority takes its cargo. Another link gets it too, unless it is overdue or has been backed up. A starved host still stops its own riding.

Three real hosts were run for 6 s in each case, once with each build. With one replica stopped for 20 to 80 ms at a time, 39% of commits rode before and 99% after. With one link at 2 Mbit/s, 8% and 98% did.

Each cell is one simulated run of 5 s: a write's p50 and p99 in ms, and the most that was under way to one replica. A commit that rides takes 36 ms.

| The third replica | Every link must take it | A majority, and all are sent it | As fixed |
|---|---|---|---|
| 20 ms further away, 30% of the time | 42, 44 | 36, 37 | 36, 37 |
| Paused half of the time, with a varying delay | 41, 43 | 36, 37 | 36, 37 |
| The same, and all lose 0.1% | 42, 44 | 37, 43 | 36, 43 |
| 5 Mbit/s | 41, 46; 18 KB | 36, 43; 264 KB | 36, 37; 71 KB |

Sending it to all floods a link that is really narrow. Its drops then pass for a lossy path, and at 1 Mbit/s nothing rode. Leaving out every link that refuses was not tried, since a slow replica could then not stand in for another.

With 1% loss on all three links, the p99 of the first 1.5 s was 51 to 69 ms on eight seeds before, and 50 to 69 after.

Release builds then ran in turn over real TCP, with no slow replica. Each cell is a write's p99 in ms for three runs of 5 to 12 s. The runs overlap in every case, so this does not mend `loss-busy`.

| `scripts/bench` | Before | After |
|---|---|---|
| `loss-0` | 35.6, 35.6, 35.9 | 35.7, 35.5, 35.6 |
| `loss-0.1` | 48, 53, 48 | 54, 46, 52 |
| `loss-1` | 53, 58, 48 | 49, 52, 49 |
| `narrow` | 304, 299, 389 | 263, 312, 330 |
| `loss-busy` | 81, 81, 77 | 91, 85, 78 |

## Test

`one_slow_or_narrow_link_stops_nobodys_riding`, in the simulator's `narrow_paths.rs`.
