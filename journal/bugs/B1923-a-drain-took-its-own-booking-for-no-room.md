# B1923: a slow drain took its own booking for a lack of room

## Found by

The model that tested the fix of [B1811](B1811-a-drain-named-no-cause-and-a-size-was-double.md). It came with that, and is in no release.

## How it showed

A tenant took 41 MiB, and the only other host had room for about 55. The owner's disk hung for 4.5 s. `host drain` failed with "no host has room for acme", and said that there was room for 14 MiB. With no hang it succeeded.

## Cause

An owner books room before it names a new holder. In between, the command saw a tenant that still needed a holder, and a host whose room was smaller by that very tenant.

## Fix

A host answers the command with the room that it would have if no copy were booked. Copies of other tenants count as their bytes arrive.

## Test

`pytest tests/clients -k B1923`, which fails without the fix.

## Cost

Where several tenants compete for too little room, the drain says so only once the first copies have arrived.
