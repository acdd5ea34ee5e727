# B940: a recovery that was killed forgot its points' times

## Found by

The model that tested the archive.

## How it showed

After a kill and a repeat, the file of secrets had no time for the first run's tenants.

## Cause

The times were written only at the end.

## Fix

A run writes down each tenant's time before it makes that tenant, for 256 tenants at once.

## Test

`pytest tests/clients -k B940` kills a recovery of 100 tenants.

## Cost

The file is written once for each 256 tenants.

## What failed

The first fix looked its own times up in the file as it was at the start, and so dated only the killed run's tenants. The test caught it.
