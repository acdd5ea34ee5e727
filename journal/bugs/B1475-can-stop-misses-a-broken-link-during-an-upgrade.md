# B1475: `can-stop` misses a host's broken link during an upgrade

## Found by

The model that tested the operator's tools.

## How it showed

Every node ran the new program, but the upgrade from 0.7.0 was not finished. A host could not reach one replica, and `can-stop` said that another could be stopped. After that stop, the host's tenant, which had one copy, got `TRYAGAIN` for all 20 s of the trial.

## Cause

`may_stop_replica` asked the ledger which replicas each host misses only from level 8 on. This is what remains of B880.

## Fix

It asks every replica that answers. Release 0.8.0 could ask only those that ran that release, so a group that 0.7.0 led could not say. That went with level 7, since 0.9.0 shares a fleet only with 0.8.0.

## Test

`pytest tests/clients -k B1475`.

## Cost

None.
