# B128: A new fleet never started a group that was taken

## Found by

The model that tested the operator's tools.

## How it showed

With `takes` in a new fleet's file, `format-ledger` on a taker formatted the giver's groups, and not the one that it runs.

## Cause

A taker has the giver's bundle, and only the flag `--group` of its unit tells them apart.

## Fix

`format-ledger` formats every group that names the replica. To a machine that does not run a group, that is a small folder which nothing reads.

## Test

`test_a_new_fleet_starts_a_group_that_other_replicas_take` in `tests/clients/test_operator_promises.py`.

## Cost

None.

## What failed

Nothing.
