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

A failover closes subscribers.

## What is left

After a close, Celery reads its results, and only then subscribes on a new connection. It misses a result that is stored between the two.
`test_celery_gets_a_result_that_is_stored_as_it_connects_again` shows that, and is expected to fail.

Celery 5.7.0 does the same on Valkey: with the test's caller, and its subscriber closed by `CLIENT KILL`, it still waited in 3 of 3 runs.

No server can mend it. Take two runs in which the server gets `MGET`, then the worker's `SET` and `PUBLISH`, and then `SUBSCRIBE` on a new connection.
In one the subscriber is that caller, and in the other a second client. The server gets the same bytes in both, so it answers alike. The first needs the message, and for the second a message from before it subscribed is a wrong answer.
Holding the `PUBLISH` back would serve both, but only for a caller that subscribes within the hold, and that is the second which the close already waits.
Never closing would need [stored messages](../subscribers-and-gaps.md#what-was-rejected), and would not help a client whose own host dies. Celery can fix it by subscribing first.

## What failed

The first fix closed subscribers as soon as the next owner was found, and 7 of 30 callers still waited. The close now comes a second later, after the writes that the outage held up.
