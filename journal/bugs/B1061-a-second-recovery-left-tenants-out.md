# B1061: a second recovery silently left tenants out

## Found by

The model that tested the operator's tools.

## How it showed

A recovered fleet's hosts failed before its first points. The next recovery made no tenant and exited 0, and the archive would have erased their data after `--keep`.

## Cause

An archiver took a tenant for deleted once its name was another's, even if that was its own successor and had no point.

## Fix

From level 8 it asks the ledger whether that has the tenant's own chain. If not, the tenant is a lost fleet's, and stays until the name's present tenant has a later point or is deleted. `archive recover` names each name that it leaves out as deleted.

## Test

`pytest tests/clients -k B1061`.

## Cost

One new read of the ledger. Below level 8 an archiver judges as before.

## What failed

Waiting for the successor's point in every case lost by reasoning: after a real reuse, a recovery would give the name the deleted customer's data.
