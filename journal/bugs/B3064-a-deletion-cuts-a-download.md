# B3064: a deletion in a new generation cut a download

## Found by

A model, testing the archive. It was tracing a test that had failed once in CI.

## How it showed

A download was open, the tenant got a new generation, and the object was deleted. The download ended short. In 0.9.0 that never showed in 302 plain runs. With one thread held back for 50 or 100 ms, it showed in 3 and 10 of 10.

## Cause and fix

It is [B2740](B2740-a-removal-overtakes-a-download.md), found a second time. That page has the fix.

## Test

`pytest tests/clients -k B3064` holds the thread back on a real host.
