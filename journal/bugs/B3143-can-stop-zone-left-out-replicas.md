# B3143: `can-stop --zone` said yes without judging the zone's replicas

## Found by

A model, testing the archive.

## How it showed

With an administrator's file from before the fleet had zones, and one replica down, it said that another's zone could be stopped. That took the ledger's majority.

## Cause

Only the caller's file says which zone a replica is in, and a zone with none passed.

## Fix

The command refuses a file that is older than any running host's bundle.

## Test

`cargo test -p keelbox --test fleet every_tenant_has_a_copy_in_each_zone`.

## Cost

An issued file must be updated for this command after any host has been given a new bundle.

A replica does not know its zone. So if only a replica has changed its zone, and no host has a new bundle, an older file is still believed.
