# B890: `status` called a finished upgrade unfinished

## Found by

The model that tested the operator's tools.

## How it showed

After a power cut, and until the ledger had a leader, it gave the level before.

## Cause

A node that has heard no leader assumes the oldest level that it speaks, and `status` believed it.

## Fix

The level is "not known" unless some node has it from a leader, or has heard of its own newest.

## Test

`pytest tests/clients -k B890`.

## Cost

None.

## What failed

The disks' marks were not used, since a host can forge one.
