# B1266: a recovery put tenants on a drained host

## Found by

The model that tested the operator's tools.

## How it showed

With one copy, `archive recover` made tenants on a drained host. That was switched off before they had moved on, and took their only copies.

## Cause

The command dealt tenants out over every host that the ledger had heard from.

## Fix

It leaves out draining hosts unless all are, as a creation does.

## Test

`pytest tests/clients -k B1266`.

## Cost

None.

## What failed

Nothing.
