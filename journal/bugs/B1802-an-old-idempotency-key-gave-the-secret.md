# B1802: an old idempotency key still gave its tenant's secret

## Found by

A model that used Keelbox as a hosting service would.

## How it showed

A provisioner may create tenants, and may not read their secrets. But with its file, a repeat of `tenant create` with an earlier customer's key printed that customer's secret, however long ago the
sign-up was. The guide suggested orders' ids as keys, and those can be guessed.

## Cause

The owner gave the secret to any request whose mark was in the tenant's fences, until the secret was rotated.

## Fix

The owner gives it only within 24 hours of the date in the tenant's id (`RequestId::still_gives_secret`). It asks a majority of the ledger for the time after the request has arrived. A later repeat succeeds with no
secret. The guide asks for random keys. A clone takes the same path, as does the API. Adding a credential takes no key.

`--attempts` and a repeat of `archive recover` offer the secret itself, and are only told whether it is right. So they give nothing away, and do not expire.

No format changed, since ids have had a date since 0.8.0. So each host enforces this as soon as it has the new release. An older id has no date, and its key gives no secret.

## Test

`pytest tests/clients -k B1802`, which moves only the ledger's clocks, and fails on 0.8.0.

## Cost

One more round trip to the ledger for a repeat. A service that repeats a sign-up after more than a day must rotate the secret.

## What was rejected

A check in the command or the API would not bind a thief, who can speak to the owner directly. The time that the owner last heard is no good either, since a host that withholds the ledger's answers keeps it old.
A time in the fence would need a new format, and would cover no existing tenant. One hour would leak less, but a queue of sign-ups can be held up for longer than that by one outage.
