# B865: a script's own `TRYAGAIN` was reworded as having had no effect

## Found by

The model that tested the Redis protocol.

## How it showed

A script wrote and returned `TRYAGAIN`. The client was told that the request had no effect.

## Cause

Any first reply that began with that word passed for the host's own refusal.

## Fix

The reply of a script that has run is passed on as it is.

## Test

`pytest tests/clients -k B865`.

## Cost

go-redis sends such a pipeline again, as it does on Valkey.

## What failed

Nothing else was tried.
