# B857: a new subscriber missed both a write and its message

## Found by

The model that tested the Redis protocol.

## How it showed

A client subscribed, found a flag unset, and never heard the message of the transaction that set it.

## Cause

`PUBLISH` chose its audience before its transaction held the region's lock, so a `SUBSCRIBE` and a read fitted in between.

## Fix

`PUBLISH` takes the lock first.

## Test

`cargo test -p keelbox-resp no_read_comes_between` forces the race.

## Cost

A transaction that publishes holds the lock from then on, and not only at its end. That was not measured.

## What failed

A client test that tried the race 600 times never met it on two threads.
