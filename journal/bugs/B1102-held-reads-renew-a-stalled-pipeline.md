# B1102: reads behind a stalled write doubled a pipeline's wait

## Found by

The simulator, at seed 2 of the stock clients, after changes elsewhere.

## How it showed

With the ledger paused, `INCR`, `GET`, `GET`, `INCR` arrived in pieces a millisecond apart. The first `INCR` got `UNKNOWN` at 4 s, and the second nothing by 5 s. The client sent all again, and three increments ran twice. It takes a client that gives a whole pipeline one time-out and is not known as go-redis. It was not shown on real nodes.

## Cause

The reads had been confirmed long before, and were only held behind the first write. They left 1 ms before their own deadline, which counted as progress and gave the rest 4 s more.

## Fix

At the gate, a reply to a request that came before the last time-out renews nothing.

## Test

`no_stall_makes_a_client_repeat_a_write_or_believe_that_it_had_no_effect` in checks/sim/tests/stock.rs, unchanged. Its seed 2 failed without the fix, though a later change may shift that seed.

## Cost

After a stall, the requests that came during it get only their own 4 s.

## What failed

The first guess was the held first reply, whose wording led the seed's story. Printing each reply's time showed otherwise.
