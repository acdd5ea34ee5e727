# B1323: `UNSUBSCRIBE` was confirmed past a dropped message

## Found by

The model that tested the clients.

## How it showed

In the second after a failover, a subscriber's `UNSUBSCRIBE` was confirmed, though a message that `PUBLISH` had counted never came.

## Cause

A subscriber with a gap gets no messages, and is closed a second later. Until then its requests were answered as usual.

## Fix

It is closed in place of the confirmation. One that would then send a write again gets an error instead.

## Test

`no_unsubscribe_is_confirmed_after_a_gap` in `resp/src/conversation/tests/listening.rs`.

## Cost

Such a subscriber is closed sooner, perhaps before there is an owner to connect to.

## What failed

An error for every client was rejected, since libraries recover from a close.
