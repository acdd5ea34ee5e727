# B1325: a woken client passed over a key of the wrong type

## Found by

A model that compared replies with Valkey's.

## How it showed

A client waited in `BZPOPMIN a b`. `a` became a string and `b` got a member. The client popped `b`, where Valkey gives `WRONGTYPE`.

## Cause

A key of another type does not wake a client, so each later attempt ignored such keys. Valkey runs the whole command again once any key has something.

## Fix

The pops and `XREAD` give `WRONGTYPE` then.

## Test

`pytest tests/clients -k B1325`.

## Cost

Nothing.
