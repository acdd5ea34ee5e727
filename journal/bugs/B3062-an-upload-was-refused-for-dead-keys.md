# B3062: an upload was refused for the quota of dead keys

## Found by

A model, testing the clients.

## How it showed

A tenant's only key had expired, or been deleted or flushed. For up to 2.4 s, an upload of half the quota got 403 `QuotaExceeded`, which no client retries.

## Cause

Only the Redis front end waited for dead data ([B1806](B1806-dead-data-gave-oom.md)).

## Fix

A refusal for the quota stands only after a sweep that began after it. `Session::await_sweep` asks for one, and every S3 transaction that the quota refuses waits for it and runs once more. After 4 s it gets a 503.

## Test

`pytest tests/clients -k B3062`.

## Cost

A true refusal takes a sweep and a second transaction, so about two more round trips to the ledger.
