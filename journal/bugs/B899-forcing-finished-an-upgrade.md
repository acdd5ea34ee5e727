# B899: forcing finished an upgrade

## Found by

The model that tested the ledger.

## How it showed

Only the replicas had the new release when their disks were lost. After `ledger force` the fleet was at the new level, and the hosts exited.

## Cause

A leader took any group with no history for a new fleet.

## Fix

A forced group begins at the oldest level that it speaks, and learns the fleet's from the hosts.

## Test

`pytest tests/clients -k B899`.

## Cost

If no host has a fence of the newer level, `upgrade finish` must be run again.
