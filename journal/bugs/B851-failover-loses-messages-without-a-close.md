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

Nothing tells that connection from any new subscriber's. So a fix would send every subscriber messages from before it subscribed, which is a wrong answer. Never closing
would need [stored messages](../subscribers-and-gaps.md#what-was-rejected), and would not help a client whose own host dies. Celery can fix it by subscribing first.

## What failed

The first fix closed subscribers as soon as the next owner was found, and 7 of 30 callers still waited. The close now comes a second later, after the writes that the outage held up.
