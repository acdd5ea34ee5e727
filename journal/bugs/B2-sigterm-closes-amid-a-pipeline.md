# B2: SIGTERM closed in the middle of a pipeline

## Found by

The models that tested Redis clients and that checked a record of clients' requests.

## How it showed

2,000 `INCR`s over a slow link left up to 3,500.

## Cause

A stopping host closed as soon as it owed no reply, which is also so between two packets of one pipeline.

## Fix

It keeps back the end of the last reply, and closes once the client has stopped sending (`resp/src/relay/parting.rs`). A client that waits for that
reply has sent its whole pipeline. Silence is measured under TLS, so a record that is crossing a slow link counts as sending.

## Test

`tests/clients/test_pipelines_moved.py`, at two speeds, on the owner and on a relay.

What is left is in `test_relays_slow.py`.

## Cost

A host with clients took 2 to 4 s to stop in the tests, where one with none takes 0.8 s, and takes 15 s if a client never pauses. One reply on each
busy connection is 0.2 to 1.6 s late.

## What failed

Keeping back one byte was too little: node-redis takes a reply for whole without its last line end. The random test found that.

The model that tested clients found two regressions in the first version. Hosts that all stopped together did not wait, and exited with replies kept
back. And a reply that was late already was kept back past its client's time-out.

Making those hosts wait brought a third, which is [B141](B141-steady-client-holds-up-a-stop.md).

## Pauses

A pipeline that paused for 1.6 s was still cut. Now, for the first 8 s of a stop, no silence ends a flight of over 4 KiB that has written. Its replies go out, and the host waits for a short flight to close behind.
So a stop with such a client takes up to 8 s longer. `test_a_stop_waits_for_a_pipeline_that_pauses` shows it.

The first version of that also let replies go while there was no owner. On two busy cores, 11 of 40 restarts of a whole fleet then repeated a pipeline, whose write had timed out. Without that, 1 of 40 still did.
So a stopping host that has looked for an owner in vain now refuses at once the requests that keep it from reading on.

The model that tested the fixes found that a lone large write was still taken for a whole flight. It is now outwaited as any other. So a client whose last request wrote over 4 KiB holds up a stop until 8 s after that.

## What is left, and why

A pipeline is still sent again if it is arriving 15 s into the stop, if it pauses for 1.6 s after the first 8, or if it pauses within its first 4 KiB.

`test_a_stop_waits_for_a_pipeline_that_pauses_behind_one_write` shows the last of these, and asserts what the manual states.

Some such case must remain. A host must exit in bounded time, and a pipeline can last longer than any bound. redis-py reads nothing while it writes, and sends everything again when a write fails.
So either a part runs twice, or no part may run before the pipeline has ended. But a client that pauses has sent the same bytes as one that waits for its replies, and that one must be served.

A request for new keys, as tried for [B6](B6-writes-behind-a-first-tryagain.md), does not tell them apart in time, since OpenSSL answers only with its next write. Closing on that write would give an error to every client that does not retry.

Another model tried to refute this, by reasoning alone. Dropping the repeated part at the next host fails, since a resent pipeline has the same bytes as a new one. Awaiting every short flight for 8 s would hold up each stop, and a longer pause would still be cut.

## The rest is a limit

After SIGTERM, Valkey counted 2,000 `INCR`s of redis-py as 2,733. A longer wait only moves the edge, and a hostile host can cut the connection anyway. [The manual](../../docs/records.md#clients-that-retry) states it.
