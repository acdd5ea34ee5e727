# B924: `tenant list` ignored `--timeout`

## Found by

The model that tested the operator's tools.

## How it showed

It failed after 2 s without the ledger.

## Cause

It shared the survey of `status`, which must not wait.

## Fix

The survey takes its patience as an argument.

## Test

`pytest tests/clients -k B924`.

## Cost

None.

## What failed

Nothing.
