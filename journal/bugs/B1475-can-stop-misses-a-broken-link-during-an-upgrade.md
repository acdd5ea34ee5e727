# B1475: `can-stop` misses a host's broken link during an upgrade

## Found by

The model that tested the operator's tools.

## How it showed

Every node ran the new program, but the upgrade from 0.7.0 was not finished. A host could not reach one replica, and `can-stop` said that another could be stopped. After that stop, the host's tenant, which had one copy, got `TRYAGAIN` for all 20 s of the trial.

## Cause

`may_stop_replica` asks the ledger which replicas each host misses only from level 8 on. This is what remains of B880.

## Fix

None yet. The question would have to be asked at level 7 too, but only of nodes that understand it.

## Test

`pytest tests/clients -k B1475`, which is expected to fail.
