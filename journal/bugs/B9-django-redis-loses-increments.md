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

The library takes `UNKNOWN` and `TRYAGAIN` for an overflow too: with the owner killed once, 2,630 calls returned and 2,627 were stored. So the host that holds its connection puts `LOADING` before those errors
(`resp/src/library.rs`). redis-py raises that as a broken connection, which django-redis passes on. The library may log in within the same call, so every failed
`HELLO` or `AUTH` gets that word too.

## Test

`tests/clients/test_scripts_django.py`, with the library itself. Also `tests/clients/test_first_replies.py`.

## Cost

A release of the library that changes those texts would fall back again. The test pins 7.0.0. `UNKNOWN` needed [another way](B189-django-redis-counts-twice.md).
All other clients also get `LOADING` before a failed login's error.

## What failed

The first version knew only `HELLO`. The model that tested the clients a third time lost increments in RESP2, where redis-py logs in with `AUTH`.

The second version gave `LOADING` only to the logins of tenants that had counted through that host, to spare programs that look for `TRYAGAIN` there. But a failover
is just when a client comes to a new host. That set of tenants is gone, and the changelog has the step for such programs.

Giving `LOADING` to a health check's `PING` too was built, and undone. The model that read it lost an update with it, six times of six: within a `WATCH`, redis-py connects again in silence after such an error, and runs `EXEC` unguarded.
So a relay with no owner now answers `PING` itself. It does the same for `CLIENT SETINFO`, whose failure redis-py ignores, and without which the library is not known.
