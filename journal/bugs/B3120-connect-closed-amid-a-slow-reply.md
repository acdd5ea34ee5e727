# B3120: `keelbox connect` closed amid a slow reply, and a write ran twice

## Found by

A model, testing the clients. It was before any release.

## How it showed

redis-py pipelined `INCR` and a `GET` of 900 KB on a path of 2.5 Mbit/s. The owner was killed after 2 s, or its replies were held. The client sent both again.

## Cause

After 1.4 s a conversation passed on what it had of a reply. Only that owner could finish it, so its loss closed the connection, and its silence could not be answered.

## Fix

`keelbox connect` keeps a slow reply back if a resend would repeat a write, and answers it with an error at the deadline. A part that is kept back no longer counts as word from the owner. No request is sent on behind a reply that has begun.

## Test

`connect_lets_no_slow_reply_begin_while_a_close_would_repeat_a_write` in `crates/resp/src/conversation/tests.rs`.

## Cost

Through `keelbox connect`, a reply that takes over 3.8 s fails if its pipeline has a write. For a pop, that is `UNKNOWN`. A relaying host still passes such a reply on, and a reply of over 8 MiB still begins.
