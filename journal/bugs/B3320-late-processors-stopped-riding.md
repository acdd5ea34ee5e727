# B3320: late processors stop riding, and open links, on a path that loses nothing

**Fixed,** but for machines that lose about a third of their time or more.

## Found by

The model that [timed the whole fleet](../full-size.md).

## How it showed

On 300 hosts with no loss, 41% of commits rode. On 36, a machine that lost 11% of its processors had 82%, one that lost 40% had 67%, and one that lost 56% had none. A machine's links to the ledger rose from 24 to 78.

## Cause

[The trace](../late-processors.md) found three, and two more by reading.

1. **A few pauses in a row passed for a standing queue.** Cargo then rested for a second, and each later pair of pauses began that second again.
2. **Any answer 15 ms late stopped cargo,** though the link had caught up many times before.
3. **Pauses of two replicas passed for lost packets,** and the host spread for as long as they went on, though it never found a loss.
4. A pause of the host between reading answers and asking again could make an overtaken question count as lost.
5. One such loss kept the host spreading for 30 s.

## Fix

A queue stands only if it has risen step by step. A link that often pauses may be two round trips late. Spreading that finds no loss ends, and is tried ever more seldom. Only later answers show that one is missing, and one loss counts for 4 s.

## Test

`late_processors_stop_no_riding_and_are_soon_told_from_loss` and `most_commits_ride_though_pauses_follow_one_another` in the simulator's `narrow_paths.rs`, and the tests in `witnesses/losses.rs`. The fourth cause has none, since the simulator pauses a process only between its steps.

## Cost

Loss that begins while pauses are being ignored is met only once a link narrows. In the simulator, the first second at 1% had a p99 of 80 to 171 ms, against 45 for a host that was spreading already. The first 4 s at 0.1% had 81 and 106, against about 41.
