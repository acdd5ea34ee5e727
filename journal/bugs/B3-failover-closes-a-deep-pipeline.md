# B3: a failover closed a deep pipeline

## Found by

The models that tested Redis clients and that checked a record of clients' requests.

## How it showed

2,000 `INCR`s through a relay left 4,000.

## Cause

A relay gave at most 1,024 errors, and closed rather than give more.

## Fix

It answers every request. See [B1](B1-move-closes-a-large-pipeline.md).

## Test

`tests/clients/test_relays_lost_owners.py`, with up to 40,000 requests. It accepts no false "no effect".

## Cost

As for B1.

## What failed

Nothing.
