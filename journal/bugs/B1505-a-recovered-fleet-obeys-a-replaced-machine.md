# B1505: a recovered fleet obeys a replica's replaced machine

## Found by

The model that tested the operator's tools.

## How it showed

A replica is replaced twice. The fleet is then lost, and recovered from its archive with the same `authority.toml` and the same names. The first replacement starts, joins, and shuts the real replica out.

## Cause

Serials are neither in the archive nor in `authority.toml`, so the new fleet's begin at 0.

## Open

No fix has been tried. The recovery's first step asks that no old node can start, which a stolen machine defeats. New names for the replicas should avoid it, since a certificate names one replica.

Ending the spares at a recovery is not enough, since the machine's appointment stands for as long as its operator does. An appointment could name the ledger that it is for.

## Test

`pytest tests/clients -k B1505` is expected to fail.
