# B1302: a read's `Date` matched a later upload

## Found by

The model that tested the clients, while it tried to break the fix of B1103.

## How it showed

An upload in parts was created, and the ledger paused past that second's end. A reader got the old version, with the earlier second as its `Date`. Once the upload was complete, `If-Unmodified-Since` with that date overwrote it.

## Cause

B1103's fix took a read's `Date` from the time last heard. The read was still noted only under the estimated present.

## Fix

The read is also noted under the very time that becomes its `Date`.

## Test

`pytest tests/clients -k B1302`.

## Cost

At most one more note for a read.

## What failed

Reading the clock again for the note was rejected: another thread can advance it in between.
