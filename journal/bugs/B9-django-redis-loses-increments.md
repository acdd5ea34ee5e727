# B9: django-redis lost increments (partly open)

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
(`resp/src/library.rs`). redis-py raises that as a broken connection, which django-redis passes on. The library may log in within the same call, so a tenant that has counted through a host gets that word for a failed
`HELLO` or `AUTH` there too.

## Test

`tests/clients/bugs/test_django_counters.py`, with the library itself. The open case is expected to fail.

## Cost

A release of the library that changes those texts would fall back again. The test pins 7.0.0. `UNKNOWN` needed [another way](B189-django-redis-counts-twice.md).
The same tenant's other clients that spell `HELLO` as redis-py does also get `LOADING` before a failed login's error.

## What failed

The first version knew only `HELLO`. The model that tested the clients a third time lost increments in RESP2, where redis-py logs in with `AUTH`.

**Still open:** by reading, the same holds for the `PING` of `health_check_interval`. And a login that fails in an outage, at a host through which the tenant has not counted since that host started, is still taken for an overflow. Increments can be lost if the outage ends within that
call. A login does not say which library sends it. Giving `LOADING` to all would break the programs that look for `TRYAGAIN` there, as the released docs tell them to.

Giving `LOADING` to a health check's `PING` too was built, and undone. The model that read it lost an update with it, six times of six: within a `WATCH`, redis-py connects again in silence after such an error, and runs `EXEC` unguarded.
