# B3330: bare commits and slow holders multiplied the batches

## Found by

Reading the tick, after [the run at full size](../full-size.md) had shown its packets multiply when riding faltered.

## How it showed

In the simulator, a host at its peak made 139 syncs a second with its mirrors near, and 448 with them 140 ms away. Its packets to them rose from 494 to 656.

## Cause

One bare commit sent the open batch at once, so a host could send one at every tick. If nothing rode, the tick followed the holders' time, but only up to 4 ms. Holders that took 150 ms thus had 37 batches under way.

## Fix

Batches are spaced by the holders' answers, and a bare commit's is at least an eighth of a round trip after the last. [The design](../fewer-batches.md) has the figures.

## Test

`a_slower_path_takes_fewer_messages_and_syncs` and `bare_commits_get_a_batch_for_each_eighth_of_a_round_trip` in the simulator, and `slower_holders_get_fewer_batches_unless_those_are_full`.
