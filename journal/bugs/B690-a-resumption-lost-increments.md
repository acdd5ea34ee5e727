# B690: django-redis lost increments as its tenant was resumed

## Found by

The model that tested credentials, browsers and the API.

## How it showed

18 threads called `cache.incr` for 30 s, while their tenant was suspended and resumed over and over. 3,847 calls returned, and the counter held 3,222.

## Cause

As in [B9](B9-django-redis-loses-increments.md), the library takes any error without `LOADING` for an overflow, and falls back to `GET` and `SET`. Those succeed if the tenant has been resumed meanwhile.
`SUSPENDED` was a new error, and had no such word before it. The library met it both in its script's reply and in the login that it makes within the same call.

## Fix

The script gets `LOADING SUSPENDED`. A login with a good secret succeeds, as do `CLIENT` and `SELECT`, so the library has named itself before anything is refused. Any other request gets `SUSPENDED`, and the connection is then closed.
The client keeps a stranger's limits, and has no way to the owner (`resp/src/conversation/suspended.rs`). The same load then gave 13,641 calls, and a count of 13,641.

## Test

Two in `tests/clients/test_scripts_django.py`, and one in `tests/clients/test_credentials.py`. `pytest -k B690` runs them.

## Cost

A login alone no longer shows that a tenant is suspended, so the tests follow it with a `PING`.

A login's `REFUSED` has [the same flaw](B694-a-refusals-end-loses-increments.md).

## What failed

Nothing was built and undone. `LOADING` before a login's `SUSPENDED` would take one line, but redis-py cannot be told from other clients at that point, so all would get it.
