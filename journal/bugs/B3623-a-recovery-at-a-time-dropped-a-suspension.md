# B3623: a recovery at a time dropped a suspension

## Found by

A model, testing the archive.

## How it showed

A tenant was recovered under its own name, and later suspended. The fleet was lost, and `archive recover --at` had a time before that recovery. The customer's new secret took writes.

## Cause

The command took the earlier tenant's point, as both are one customer's, and asked only whether that one had been suspended.

## Fix

It asks about the name's last tenant in the archive.

## Test

`pytest tests/clients -k B3623`.
