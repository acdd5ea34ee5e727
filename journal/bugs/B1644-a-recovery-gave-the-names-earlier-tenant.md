# B1644: a recovery gave the name's earlier tenant

## Found by

The model that tested the operator's tools.

## How it showed

A name was given to a new customer, who had no point yet. `tenant recover` gave the deleted customer's data, with status 0.

## Cause

It went only by the archive. B833 was the same mistake in `archive recover`.

## Fix

Without `--at` it fails if this fleet has deleted the archived tenant, and has given its name to another.

## Test

`pytest tests/clients -k B1644`.

## Cost

Such a recovery needs the ledger group of the source's name. Below level 8, the archive must have noted the deletion.
