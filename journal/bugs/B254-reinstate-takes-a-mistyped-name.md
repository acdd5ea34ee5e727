# B254: `reinstate` exited 0 for a mistyped name

## Found by

The model that tested the operator's tools a fourth time.

## How it showed

`keelbox reinstate NAME --yes` exited 0 for a name that no tenant has, while the tenant that was meant stayed refused.

## Cause

A name that no host disputes was taken to be well.

## Fix

Such a name must have a head in the ledger. If it has none, the command fails before it changes anything.

## Test

`test_reinstating_a_mistyped_name_fails`, in `tests/clients/test_operator_commands.py`.

## Cost

One read of the ledger for each such name.

## What failed

Nothing.
