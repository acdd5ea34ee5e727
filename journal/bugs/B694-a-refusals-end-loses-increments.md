# B694: django-redis loses increments as a tenant's refusal ends

## Found by

The model that tested credentials, browsers and the API.

## How it showed

18 threads called `cache.incr` while their tenant was refused, since the ledger had gone back. The tenant was then reinstated. 2,129 calls returned, and the counter held 2,105.

No increment was lost through moves, killed or paused owners, or a paused or killed ledger. Each of those was repeated for 30 s, under clients in RESP2 and RESP3 on all three hosts.
One run with a `health_check_interval` of 1 ms did lose some, and its increments got the reply to a command of the handshake. By its source, redis-py can then send a `PING` while those replies are unread.
That did not show with an interval of 1 s.

## Cause

The library logs in within the same call, and takes the login's `REFUSED` for an overflow, as in [B9](B9-django-redis-loses-increments.md). Its `GET` and `SET` succeed if the refusal has ended meanwhile.

## Fix

A login's `REFUSED` has `LOADING` before it, which the library passes on as a broken connection.

## Test

`pytest tests/clients -k B694`.

## Cost

It changes a released reply for every client, which is why 0.7.0 left it open. A client that repeats a login after `LOADING` now does so for a refused tenant.

## What failed

[B690's way](B690-a-resumption-lost-increments.md) lets a good secret log in, and refuses the next request. A refused tenant has no generation that could check the secret.
If the ledger has gone back, its head may even grant a secret that has been revoked. So such a login could say `OK` to a wrong secret.
