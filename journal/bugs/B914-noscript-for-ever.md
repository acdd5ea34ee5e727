# B914: `NOSCRIPT` for a script that the connection had sent

## Found by

The models that tested against specifications and reviewed earlier fixes.

## How it showed

After a refused first `EVAL`, ioredis got `NOSCRIPT` in every transaction. A read-only client got it after a move.

## Cause

Libraries take a script for loaded while their connection lasts. The owner had never stored it.

## Fix

The conversation keeps the text, and sends the next `EVALSHA` as an `EVAL`.

## Test

`pytest tests/clients -k B914`.

## Cost

A connection keeps up to 32 KiB of its scripts, and up to 1 MiB of those that failed. Past that a client still gets `NOSCRIPT`.

## What failed

Storing a read-only client's scripts was rejected: such a client could then fill the quota.
