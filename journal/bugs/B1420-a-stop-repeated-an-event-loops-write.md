# B1420: a stop made a busy ioredis repeat a write

## Found by

CI, in one run of `test_a_move_a_drain_and_sigterm_give_no_error`. Release 0.7.0 has the fault too.

## How it showed

ioredis reported `EPIPE` while a host was stopped with SIGTERM, and a counter then read 592 in place of 591.

## Cause

A stopping host sent its last replies, shut the socket, and exited. It took a reply that was sent for one that was read.

But an event loop that has been busy may write before it reads. Its first write draws a reset from the closed socket, and the second fails. Node.js then drops the socket with the replies still in it, and ioredis sends
their requests again. Behind a balancer that closes both ways when one side ends, as the test's does, the host need not even have exited. A delay of a few milliseconds in the client is then enough.

## Fix

If the client may be such a one, the host ends only TLS, and leaves the socket open. It drops what still comes, and does not exit, until the client closes (`awaits_close` in `resp/src/conversation/parting.rs`).
The end of TLS lies behind the last reply, so a client that acts on it has read them all. A balancer sees only data.

ioredis and node-redis get 15 s from their last reply, within the 19 s that a host waits for all its clients. A library that is not known gets 2 s, if it has lately written. redis-py and go-redis read before they write, and are closed as before.

## Test

`test_a_stop_repeats_no_write_of_an_event_loop_that_is_busy` blocks a real ioredis through a stop, with and without a balancer. Before the fix both cases gave the same `EPIPE` and counted 2.
The run in CI left no trace of its hosts, so only those signs link it to this cause.

## Cost

A stalled Node.js client holds a stop up for 15 s, as one that never stops sending does. Tenants with no other copy are not served meanwhile. An unknown client that does not close on the end of TLS holds it up for 2 s, and learns of the close that much later.

A client that stalls for longer can still repeat a write, since a host must exit in the end. That is a case of [B2](B2-sigterm-closes-amid-a-pipeline.md).

## What failed

The first suspects were four recent changes to how a host parts from its clients. None was at fault. The test's first version passed without the fix, because Node.js joined its two writes into one.

ioredis was at first awaited only if it had lately written. The model that tested the fixes showed that a read 4 s later hid a write whose reply was still unread.

## A reader's stall

The model that tested the last fixes showed that a stalled Node.js client held a stop for those 15 s even if it had never written. It has nothing to repeat, so it now gets 2 s.
`test_a_stop_awaits_a_stalled_event_loop_only_if_it_has_ever_written` shows both sides. Such a reader can see `EPIPE` if it stalls for longer.

One that has ever written on its connection still gets 15 s. Node.js can send without reading, so no later request proves that the write's reply was read.
