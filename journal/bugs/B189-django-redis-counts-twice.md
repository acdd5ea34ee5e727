# B189: django-redis counted twice in a stall

## Found by

The model that tested the clients a third time.

## How it showed

With `retry_on_timeout`, as in that library's README, one `incr` in a stall of 4.3 s stored 2. The fix of [B9](B9-django-redis-loses-increments.md) caused it.

## Cause

That fix put `LOADING` before `UNKNOWN`. redis-py takes it for a broken connection, and such a pool then sends the command again.

## Fix

`UNKNOWN` is sent to that one call as a line of no known type. redis-py raises `InvalidResponse`, which it never retries and django-redis does not take for an overflow.

## Test

`test_an_increment_in_doubt_is_not_sent_again`, in `tests/clients/test_scripts_django.py`. The older test of an outage now takes that exception too, where the increment was sent.

## Cost

It is not RESP, and `IGNORE_EXCEPTIONS` does not swallow it.

## What failed

Every well-formed error is either a `ResponseError`, which loses increments, or a `ConnectionError`, which can be retried. A reply that is no error would be returned as the count.
