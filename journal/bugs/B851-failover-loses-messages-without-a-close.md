# B851: a failover lost messages and left the subscriber open

## Found by

The model that tested Keelbox as a user would.

## How it showed

After the owner was killed, Celery's `get` waited for ever for a result that was stored. Celery reads the result again only when its connection breaks.

## Cause

A conversation subscribed again at the next owner, however it had lost the last one.

## Fix

A route that ends without the owner's last word closes the subscriber. So does a transaction that wrote, published and was left in doubt. [The design](../subscribers-and-gaps.md) has the rest.

## Test

`pytest tests/clients -k B851`, and a unit test of the conversation. The first replaces a test that allowed a gap at a failover.

## Cost

A failover closes subscribers. Celery reads its results before it subscribes again, so by reading it can still miss one that is stored in that round trip.

## What failed

The first fix closed subscribers as soon as the next owner was found, and 7 of 30 callers still waited. The close now comes a second later, after the writes that the outage held up.
