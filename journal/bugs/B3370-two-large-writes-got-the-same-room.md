# B3370: Two large writes got the same room, and lost their volumes

## Found by

A model, fixing [B3302](B3302-idle-volumes-refuse-a-write-that-fits.md).

## How it showed

With 300 MiB free, two programs each made one write of 290 MiB to a volume of their own. Neither got `ENOSPC`, and the runs lost their volumes with 75.

## Cause

A share of over 96 MiB was not divided, since no more than that can be under way. But a write is admitted whole, and goes on however little room the later replies show.

## Fix

Beside other volumes, a write of over 8 MiB [claims its room](../room-that-was-given.md#claims) first, and the owner gives the same room only once.

## Test

`pytest tests/clients -k B3370`.

## Cost

Such a write waits for one question to the owner, behind its volume's earlier changes. It does not ask while the volume has 4 GiB of room, so three writes of nearly 2 GiB at once can still overdraw the quota. So can one that began before its run had heard of another volume, for as long as it is under way ([B3430](B3430-a-lone-runs-large-write-claims-no-room.md)).
