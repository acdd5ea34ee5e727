# B9: django-redis lost increments

## Found by

The model that tested Redis clients.

## How it showed

200 calls of `cache.incr` on 8 threads left 74, with no error. A counter with a lifetime never expired while it was counted.

## Cause

The library increments with `EVAL`. It takes any error for an overflow, and falls back to `TTL`, `GET` and `SET`.

## Fix

`resp/src/commands/scripts.rs` knows its two scripts by their text, whatever the indentation, and runs them as `INCRBY`. Any other script is
refused as before.

## Test

`tests/clients/bugs/test_django_counters.py`, with the library itself.

## Cost

None measured. A release of the library that changes those texts would fall back again. The test pins 7.0.0.

## What failed

It is still open under faults, as the model that reviewed this fix found: with the owner killed once, 2,630 calls returned and 2,627 were stored.
The library takes `UNKNOWN` and `TRYAGAIN` for an overflow too. A test that is expected to fail shows it.

This was read through, and not built. redis-py raises an error that starts with `LOADING` as a broken connection, which django-redis passes on
and by default does not resend. Giving that word to these two scripts, at the owner and in the relay, should cover a quick failover. It would not cover
an outage: the library reconnects inside the same call, and takes the login's `TRYAGAIN` for an overflow as well.
