# B141: a steady client held up the stop of a whole fleet

## Found by

The model that read the mends of the rewritten relay.

## How it showed

With one ioredis connection sending a `GET` every 20 ms, stopping all hosts took 15 s, and about 730 commands got `TRYAGAIN` or `FENCED`. 0.4.0 stopped in 0.3 s, and that client saw no error.

## Cause

Since [B2](B2-sigterm-closes-amid-a-pipeline.md)'s fix a stopping host waits up to 15 s for each client to pause, even when no host is left to serve it.

## Fix

A stopping host whose search for an owner has failed closes at once, if what the client sends again has had no effect (`hang_up` in `resp/src/relay/transcript/telling.rs`). That is so if no write is in doubt,
no `WATCH` or `MULTI` is open, and the flight has no write or the client is ioredis or node-redis, which never repeat what has been answered.

## Test

`tests/clients/test_relays_slow.py`, for reads and for writes. `test_an_unknown_writer_that_never_waits_does_not_hold_up_the_stop_of_a_whole_fleet` shows what is left, and is expected to fail.

## Cost

Any other client that writes and never pauses still holds a stop for 15 s, since it cannot be told from one slow pipeline.

## What failed

A host that waited only 4 s when no other carried on passed that test. The model that read the change showed that it made redis-py apply a slow pipeline twice, in 6 runs of 6, so it was
undone.

## Settled in 0.6.0

What is left is a limit, and will not be fixed: MinIO cuts a download at its stop too, and a shorter stop would repeat writes. See [settled limits](../settled-limits.md) for where it is stated, and what its test now asserts.
