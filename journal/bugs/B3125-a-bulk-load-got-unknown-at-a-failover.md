# B3125: a long pipeline of small writes got thousands of `UNKNOWN` at a failover

## Found by

A model, testing the clients. It was before any release.

## How it showed

Through `keelbox connect`, the owner was killed halfway through 40,000 or 100,000 `INCR`s. In 7 of 9 trials, up to 8,056 got `UNKNOWN`, though all had run.

## Cause

A session's docket has room for about 14,000 short replies, and frees one only when an envelope says that it has been heard. The whole pipeline was sent at once, so no envelope said that, and the newest replies were not kept.

## Fix

A conversation sends no further batch while 12,000 requests in envelopes have no reply. Dropping the oldest replies instead was rejected by reading: it changes what a commit's notes mean, and bounds nothing.

## Test

`no_more_writes_are_under_way_than_a_docket_has_room_to_answer` in `crates/resp/src/conversation/tests/doubt.rs`.

## Cost

By arithmetic, one relayed connection is limited to 400,000 requests a second at 30 ms to the ledger. Longer replies can still fill the docket.
