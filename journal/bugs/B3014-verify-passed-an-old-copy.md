# B3014: `archive verify` passed an old copy while the ledger was silent

## Found by

A model, testing the archive.

## How it showed

With no majority in the ledger, or a revoked credential, it printed "is whole" of an old copy, and exited 0.

## Cause

That of [B3010](B3010-forget-erased-an-earlier-customer.md).

## Fix

The same.

## Test

`pytest tests/clients -k B3014`.

## Cost

A scheduled check with `--config` fails during an outage of any ledger group.
