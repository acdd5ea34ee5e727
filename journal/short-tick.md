# A shorter tick for a light load: built, and not taken

## The problem

At the peak a write waits 1.1 ms for its tick at the median, and 1.7 at the p99. An earlier trial that ticked whenever it could took the p99 from about 36 ms to 34.5, but a write's processor time from about 450 µs to 600.
On 18 hosts it gained nothing, since the wait only moved to the ledger. The aim is 34.5 ms with at most 500 µs.

## The design

[The patch](short-tick.patch) has it.

- A tick earns a twelfth of the period for each of its writes, and the next write waits only for that. Below twelve writes in a period, or about 6,400 a second, ticks shrink until they have one write each. Above that they grow to the whole period. No mean has to be kept.
- A message with confirmations alone still waits for the whole period, and does not delay the next write by one. So reads, which are half of the peak's requests, add no messages.
- A short tick leaves four of the gaps that the witnesses ask for. Those are under 0.2 ms for three hosts and grow with more, so a crowded group keeps today's pace.

## Why it is a patch

It was expected to gain a millisecond. It gains about 0.2 ms, for a sixth more processor time. This is `scripts/bench peak` on a quiet machine, with a release build, in three runs of 6 s:

| Tick | p50, ms | p99, ms | Mean wait for the tick, ms | µs a write | Disk bytes a byte |
|---|---|---|---|---|---|
| **Today's** | 33.5, 33.6, 33.2 | 35.7, 35.9, 35.6 | 1.08, 1.12, 1.09 | 424, 453, 398 | 31.6, 32.2, 31.9 |
| The patch | 33.3, 33.2, 33.2 | 35.5, 35.6, 35.6 | 0.69, 0.77, 0.70 | 488, 496, 481 | 34.5, 35.1, 35.0 |

Its unit test passes, and so do the simulator's tests of riding, trips and slow disks.

The counts in `checks/sim/tests/costs.rs` were the same with it, so those loads never get a short tick. The simulator's steps of 1 ms are the likely reason, which was not traced.

Only `peak` was timed, and only with `WRITES_PER_PERIOD` at 12.
