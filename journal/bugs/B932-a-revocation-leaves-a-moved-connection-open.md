# B932: a revocation left a moved, idle connection open

## Found by

The model that tested files.

## How it showed

The connection stayed for its 60 s. Its next request was refused.

## Cause

A connection stopped watching its secret once the tenant had left. A download had a watch of its own, which went on.

## Fix

Both use `Session::secret_ended`.

## Test

`pytest tests/clients -k B932`, which fails on 0.7.0.

## Cost

Such a connection asks the ledger twice a second until its next request or its end, and is closed if the ledger cannot say.
