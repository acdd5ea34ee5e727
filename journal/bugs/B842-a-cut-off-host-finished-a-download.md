# B842: a host that was cut off sent a whole download after a revocation

## Found by

The model that tested the known caveats.

## How it showed

96 MiB came after `rotate-secret` and `suspend` had exited 0.

## Cause

A stream ended only when its host heard of the change.

## Fix

A stream asks the ledger again every 4 MiB or half second. It waits once it is 32 MiB or a second past its last answer, and ends after 50 s without one. The limit in bytes needs no clock.

## Test

`pytest tests/clients -k B842`, which fails on 0.7.0.

## Cost

A download now waits while the ledger is away. One stream can carry at most 32 MiB for each round trip to it. That was not timed.

## What failed

Waiting at each 4 MiB would hold a stream to 133 MB/s with the ledger 30 ms away, so the questions overlap.
