# B897: a full ledger spent its reserve on fences

## Found by

The model that tested the ledger.

## How it showed

Clients went on trying to write. The replicas' disks filled to the last byte, and reads stopped too.

## Cause

A host tried writes again every 15 s. Each anchor that was turned away ended a generation, whose successor added a fence.

## Fix

A host that has been told once holds all its tenants' writes to that group, until most replicas say that they have room. So the reserve pays only for the writes that were under way.

## Test

`pytest tests/clients -k B897`.

## Cost

Such a host asks the group's replicas for their status once a second.

## What failed

Keeping the generation was not tried. Its unanchored writes are in memory, and every read would wait for them.
