# B917: two large scripts in one transaction never succeeded

## Found by

The model that tested under stress.

## How it showed

`EXEC` failed after seconds, though each script took a tenth of a second alone.

## Cause

A script had its large sandbox for one run. The second script made the transaction start again, and the first then lost a small sandbox again.

## Fix

A script keeps its claim to a large sandbox until a transaction has ended.

## Test

`pytest tests/clients -k B917`.

## Cost

Nothing that was measured.

## What failed

Nothing else was tried.
