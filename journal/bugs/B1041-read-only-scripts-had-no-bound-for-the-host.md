# B1041: read-only clients' scripts had no bound for the host

## Found by

A model that read the code, for the list of known bugs.

## How it showed

Read-only clients of 30 tenants each loaded a script of 1 MB, and the host kept them all.

## Cause

`Unstored::keep` forced up to 1 MiB for each tenant, and a host may have thousands.

## Fix

All tenants' texts are in one table, of a sixteenth of the memory for clients. The oldest go first, and their clients load them again after `NOSCRIPT`.

## Test

`pytest tests/clients -k B1041`.

## Cost

One tenant's read-only clients can make another's load a script again.

## What failed

Refusing a load for want of room was rejected: idle tenants would keep the room.
