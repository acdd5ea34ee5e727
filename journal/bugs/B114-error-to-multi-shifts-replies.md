# B114: an error to `MULTI` shifted go-redis's replies

## Found by

The model that tested clients.

## How it showed

go-redis reads no further after one, so later `GET`s got other keys' values.

## Cause

As for [B113](B113-multi-fenced-though-exec-ran.md).

## Fix

A well-formed `MULTI` outside a transaction never gets an error.

## Test

`tests/clients/test_relays_lost_owners.py`, and the fuzz target `relays`.

## Cost

None.

## What failed

Nothing.
