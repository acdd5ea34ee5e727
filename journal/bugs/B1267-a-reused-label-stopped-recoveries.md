# B1267: a reused label stopped every recovery in a recovered fleet

## Found by

The model that tested the operator's tools.

## How it showed

A lost fleet had issued and revoked `ops`. Its successor issued `ops` by its authority and was archived, and `tenant recover` was then refused for every tenant.

## Cause

The archive holds both fleets' decrees, and a revocation names only a label.

## Fix

A credential that the authority has issued in this fleet is spared if the archive has another credential of its label for each revocation.

## Test

`pytest tests/clients -k B1267`.

## Cost

None.

## What failed

Revoking every such label in the new fleet lost by reasoning: the label may have been issued there before the first recovery.
