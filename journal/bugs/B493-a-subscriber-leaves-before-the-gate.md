# B493: a subscriber's leaving showed before the gate

## Found by

The model that wrote early answers, by reading.

## How it showed

A program hears an early answer, and closes a connection that has subscribed. `PUBSUB` and `PUBLISH` count one fewer at once, though that answer may yet be lost.

## Cause

Confirmed. `UNSUBSCRIBE` waited to be covered, but a subscription also ended with its runner.

## Fix

However a run's subscriber ends, its subscriptions stand until all that the generation had applied is covered. Its messages are dropped at once.

## Test

`test_a_subscriber_that_leaves_is_counted_until_what_it_heard_is_safe` in `tests/clients/test_run_beside.py`.
