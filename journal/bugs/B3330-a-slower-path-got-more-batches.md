# B3330: bare commits and slow holders multiplied the batches

## Found by

Reading the tick, after [the run at full size](../full-size.md) had shown its packets multiply when riding faltered.

## How it showed

In the simulator, a host at its peak made 153 syncs a second with its mirrors near, and 343 with them 140 ms away. Its packets to them rose from 502 to 685. On real processes, bare commits took six times the segments of riders.

## Cause

One bare commit sent the open batch at once, so a host could send one at every tick. If nothing rode, the tick followed the holders' time, but only up to 4 ms. Holders that took 150 ms thus had 37 batches under way.

## Fix

Batches are spaced by the holders' answers. [The design](../fewer-batches.md) has the figures.

## Test

`a_slower_path_takes_fewer_messages_and_syncs` in the simulator fails without it. The tick's `slower_holders_get_fewer_batches_unless_those_are_full` and `a_hurried_batch_waits_for_nothing_once_the_last_is_answered` cover quick holders, which the simulator lacks.
