# B1122: stalled links took much memory

## Found by

The model that tested programs.

## How it showed

A run with 4,000 stalled links took 890 MiB. By reading, an owner also forced the charge of up to 128 KiB of replies for each lane to the records that a run did not read.

## Cause

Each lane had a window and buffers of its own, and nothing bounded their sum.

## Fix

While a run has 16 MiB under way on its links, each may have only 32 KiB. It reads from the program only what it may send. That is the least for which a run of 0.7.0 gives credit, so no message changes.

The owner charges a lane's bytes before it takes them. Without room, the lane goes on with one piece of 4 KiB at a time, which its own charge covers. What a run sends keeps the charge of its frame, and so does a refusal. The news that a run has gone is left out if it has no room. Only the 256 bytes of a credit are still forced, as the 32 KiB that it answers are released.

## Test

`pytest tests/clients -k B1122`, which fails without the fix, and the unit tests of `lane.rs` and `attachment.rs`.

## Cost

While many links are stalled, the run's others move 32 KiB for each trip to their peer. In the test, 1,500 stalled links take 115 KiB each, in both runs together. So memory still grows with their number, up to the limit on connections.

## A stated limit

The table of limits in `docs/programs.md` gives 160 KiB for each stalled link, which is what the test asserts. A link that may send nothing could be starved by the others, so some window for each must stay.
