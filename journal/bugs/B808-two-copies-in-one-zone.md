# B808: a dead drive's copy was rebuilt in the owner's zone

## Found by

The model that tested the hosts' disks.

## How it showed

Two of three copies stayed in one zone, while `status` showed cells in three.

## Cause

A host whose drive fails keeps its seat, so the copy went to a standby. Standbys were chosen by name. `status` judged cells, and never a tenant's holders.

## Fix

Each zone of a cell has a standby, and a spare in a zone that no remaining holder has goes first. Writes that are waiting still prefer a copy that is whole already.
`status` names a tenant that has several copies in one zone and none in another.

## Test

`a_dead_drives_copy_is_rebuilt_in_its_own_zone`, in `checks/sim/tests/placement/zones.rs`.

## Cost

A host has up to one more neighbour for each zone of its cell, and so more heartbeats.

## What failed

Nothing else was tried.
