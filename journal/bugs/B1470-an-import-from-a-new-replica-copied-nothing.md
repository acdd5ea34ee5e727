# B1470: an import from a new replica copied nothing

## Found by

The model that tested the operator's tools.

## How it showed

In the 5 s before a Valkey replica's first transfer, an import copied 0 keys of 100, and exited 0.

## Cause

It waited for a transfer that had begun, and not for one that was still to come.

## Fix

It also waits for a replica that has never been linked to its primary.

## Test

`pytest tests/clients -k B1470`.

## Cost

A replica that has restarted since its primary was lost needs `REPLICAOF NO ONE` first.
