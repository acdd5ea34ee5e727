# B1806: dead data gave `OOM`

## Found by

A model that tested the clients.

## How it showed

Eight writers made lists that lived for a second. With 12 MiB alive of 256, they got `OOM`. So did a write just after a `DEL` of the only key.

## Cause

The sweeper deleted 1,024 members in a step, whatever the writers added meanwhile. And a write that met the quota waited only for a flush.

## Fix

A write that the quota refuses looks for dead data in every database. If there is any, it wakes the sweeper and waits, and after 2 s gets `TRYAGAIN`.
Those who write in bulk wait while the sweeper is behind them. [Keeping pace](../keeping-pace-with-dead-data.md) has the numbers.

## Test

`pytest tests/clients -k B1806`.

## Cost

A bulk writer goes no faster than its dead data is freed. A write that the quota refuses makes a few more lookups. A tenant that is far past its quota, and whose keys expire all the time, may get `TRYAGAIN` after 2 s and not `OOM`.

## What failed

Larger steps alone. The quota still filled in 40 s.
