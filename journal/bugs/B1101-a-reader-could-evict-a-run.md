# B1101: a read-only client could end a run's connection

## Found by

The model that tested programs.

## How it showed

It attached with the run's id, and the run lost its seat.

## Cause

Seats went by an id that the client chose.

## Fix

A read-only client's seat goes by a hash of that id.

## Test

`pytest tests/clients -k B1101`, which fails on 0.7.0.

## Cost

None.
