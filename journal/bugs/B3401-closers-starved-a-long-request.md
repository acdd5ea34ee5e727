# B3401: Clients that wrote and closed starved a long request at `keelbox connect`

## Found by

A model, testing relays and `keelbox connect`.

## How it showed

With no fault, 50 clients a second each sent one `INCR` and closed. Beside them, default redis-py's pipeline of an `INCR` and a `SET` of 500 KB got no answer, and counted three times.

## Cause

Whatever is read after a close waits for that connection's writes, for up to 250 ms. Each 16 KiB waited afresh, even amid a request, and nothing was read meanwhile.

## Fix

Only a read that completes a request waits. A hold no longer stops the reading of a pipeline whose client times its sending, and does not keep back what is past go-redis's one time-out, which can only be refused.

## Test

`pytest tests/clients -k B3401`, and `crates/resp/src/conversation/tests/lag.rs`.

## Cost

None.

## What is left

Closed connections still run one for each round trip. Above that rate some of their writes are dropped, as the manual says, and a long pipeline of short requests beside them is slow.
