# B1644: a recovery gave the name's earlier tenant

## Found by

The model that tested the operator's tools.

## How it showed

A name was given to a new customer, who had no point yet. `tenant recover` gave the deleted customer's data, with status 0.

## Cause

It went only by the archive. B833 was the same mistake in `archive recover`.

## Fix

It fails if this fleet has given the name to another tenant, unless `--id` chooses the earlier one. At first `--at` waived that, which was [B1800](B1800-a-name-meant-an-earlier-customer.md).

## Test

`pytest tests/clients -k B1644`.

## Cost

Such a recovery needs the ledger group of the source's name.
