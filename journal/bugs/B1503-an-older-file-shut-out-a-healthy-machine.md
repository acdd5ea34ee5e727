# B1503: a replacement from an older file shut out a healthy machine

## Found by

The model that tested the operator's tools.

## How it showed

ledger-3 had taken a group from ledger-0. An operator whose file was older replaced ledger-0. The new machine ran that group too, and ledger-3 exited with 78 at every start.

## Cause

The new bundle gets the file's layout, and its serial is the highest for the name.

## Fix

`ledger replace` refuses if the ledger knows another machine for some, but not all, of the groups that the file gives to the replica. `--offline` waives that only for a silent one.

## Test

`pytest tests/clients -k B1503`.

## Cost

One more question to the replicas. Nothing tells a silent taker from an earlier replacement that reached only some groups, so replacing that needs `--offline`.

## What failed

The first fix counted only a taker that answered.
