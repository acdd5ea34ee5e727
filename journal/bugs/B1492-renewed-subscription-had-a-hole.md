# B1492: a subscription that was renewed at once had a hole

## Found by

The model that tried to break the fixes to records.

## How it showed

`UNSUBSCRIBE` and `SUBSCRIBE` arrived while a script was between two messages. The new subscription heard the first, missed the second, and heard later ones.

## Cause

A message was addressed at its `PUBLISH`, but its transaction took its place in the order of messages only at its end. So `UNSUBSCRIBE` did not wait for the first message, which reached the new subscription.

## Fix

A transaction takes its place with its first message. It holds the region's lock from then on, so the order is the same.

## Test

`pytest tests/clients -k B1492`.

## Cost

`UNSUBSCRIBE` also waits for a transaction that is running and has published.

## What failed

Dropping the first message was rejected, since `PUBLISH` has counted that subscriber.
