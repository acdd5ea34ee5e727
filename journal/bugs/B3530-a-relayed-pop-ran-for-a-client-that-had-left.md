# B3530: a relayed blocking pop could run for a client that had left

## Found by

A model, reading what [B3200](B3200-a-queued-pop-took-an-element-for-nobody.md) had left. It was not shown on a fleet, where it looks like a pop that ran just before the close.

## How it showed

A relay passes a `BLPOP` on at once. A flooded owner can keep it for seconds, and then take an element for a client that has closed.

## Cause

Only the relay saw the close, and it told nobody.

## Fix

Once the attempt is 0.5 s old and its client has closed, the connection's card says so. The owner reads that before it runs anything, and runs no blocking command for that client.
Dropping the tunnel would have needed no new field. But it would lose the reply to a pop that has run, for a client that has closed only its sending side.

## Test

`an_owner_that_sits_on_a_blocking_pop_is_told_that_its_client_has_left`, in `crates/resp/src/conversation/tests.rs`. The owner's side shares its code with B3200, and has no test of its own.

## Cost

A field in a message of level 10. A pop that has run before the close is known still takes its element.
