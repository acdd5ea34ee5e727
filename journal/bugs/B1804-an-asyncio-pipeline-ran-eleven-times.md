# B1804: a pipeline of `redis.asyncio` ran eleven times

## Found by

A model that tested the clients.

## How it showed

Under `keelbox run --records`, on a healthy fleet, one `INCR` at the head of a 90 MB pipeline ran 11 times.

## Cause

redis-py was taken to start its time-out afresh with each reply. Its asyncio client also gives the *sending* of a whole pipeline five seconds, and then sends it all again.
A conversation read only 16 MiB ahead of its owner, so it kept that client waiting.

## Fix

Once a pipeline of redis-py's with a write is 1.5 s old, it is read as fast as it comes. A host keeps 128 MiB, and a run 1 GiB. If there is more after 3 s, what has not been begun is only counted, and gets `TRYAGAIN`.
A host does that only for the releases that need it over TLS ([B1930](B1930-bulk-loads-were-refused.md)). Both ways of reading existed, for clients that take no replies.

## Test

`pytest tests/clients -k B1804`, and `redis_py_has_sent_a_whole_pipeline_in_time_however_slow_its_owner` in `crates/resp/src/conversation/tests.rs`. The find's pipeline now runs once, whole.

## Cost

The blocking client of the same release pays too. A pipeline that is still over 128 MiB ahead of its host after 3 s gets errors for its rest, where it used to be slowed down.

## What failed

All of these were rejected by reading.

- Telling the two clients apart. In redis-py 8.2.1 they send the same handshake, and both send it without waiting for replies.
- One time-out for the whole pipeline, as for go-redis. Every load of over 4 s would fail, even one that was sent at once.
- Running nothing until the pipeline has all come. Nothing on the wire says where it ends.
- Reading at full speed from the first byte. A pipeline that its owner keeps up with would take memory for nothing, and a long request could no longer be slowed to its relay's link.

A link that is itself too slow for the pipeline still makes this client resend, as it does with Valkey.
