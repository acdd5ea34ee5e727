# B3058: PostgreSQL could not start again at the quota

## Found by

A model, testing programs and volumes.

## How it showed

It could not write the 100 bytes of `postmaster.pid`, whose old copy it had just removed.

## Cause

Any write to a file that was open for reading too asked for two blocks, while a deletion gave back only its bytes.

## Fix

Only a file with holes asks for whole blocks. And new names and small files have 64 KiB that [need no room under the quota](../room-that-was-given.md), since a tenant may be past that.

## Test

`pytest tests/clients -k B3058`.

## Cost

Each run that opens a full volume can overdraw the quota by 128 KiB.
