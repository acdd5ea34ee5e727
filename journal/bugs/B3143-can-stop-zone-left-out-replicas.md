# B3143: `can-stop --zone` said yes without judging the zone's replicas

## Found by

A model, testing the archive.

## How it showed

With an administrator's file from before the fleet had zones, and one replica down, it said that another's zone could be stopped. That took the ledger's majority.

## Cause

Only the caller's file says which zone a replica is in, and a zone with none passed.

## Fix

The command refuses a file that is older than any running host's bundle. That missed a replica which alone had changed its zone.

So a replica's unit now has `--zone`, as a host's has, and the command asks each running replica. It counts one that names the zone, or does not answer that question, beside those that the file names.
The bundle could not carry the zone: 0.9.0 reads whatever follows a replica's as a warrant.

## Test

`cargo test -p keelbox --test fleet every_tenant_has_a_copy_in_each_zone`, and `pytest tests/clients -k B3143`.

The latter used to leave the replica running from its old unit. Then neither the fleet nor the caller's file has the new zone, and no command could know it. It now restarts the replica from its new unit, as `init` tells the operator to.

## Cost

An issued file must be updated for this command after any host has been given a new bundle. A replica's new unit does not start 0.9.0.
