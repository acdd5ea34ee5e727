# B816: a long relayed `SUBSCRIBE` left channels deaf

## Found by

The model that tested the Redis port.

## How it showed

3,000 subscriptions were confirmed through a relay, and some got no message. After a long `UNSUBSCRIBE`, a message came as the reply to a `GET`, and the next `GET` had the first one's value.

## Cause

A relay sends a long request's words ahead as they come. `Conversation::subscribe` then removed the names that changed nothing, and the link went on at its old index in the shorter list.

## Fix

`Conversation::draft` offers only the requests that reach the owner word for word: commands on keys, and `WATCH`. A new kind of request is thus not sent ahead unless somebody lists it.

## Test

`pytest tests/clients -k B816`.

## Cost

A subscription of over 64 KiB crosses to the owner only once it has all come.
