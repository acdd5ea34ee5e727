# B3057: Two volumes that reached the quota together stopped every overwrite

## Found by

A model, testing programs and volumes.

## How it showed

Afterwards no program of the tenant could overwrite 4 KiB. PostgreSQL panicked. With four writers, all four lost their volumes.

## Cause

Each volume was offered all that the quota left, and the whole overdraft came off the 64 MiB for rewrites.

## Fix

[Room that was given stays given](../room-that-was-given.md). The last room is divided, and a run's room for rewrites falls only by what that run adds beyond what it was given.

## Test

`pytest tests/clients -k B3057`.

## Cost

A very large write was then refused though it fitted, which was [B3302](B3302-idle-volumes-refuse-a-write-that-fits.md).
