# B3063: a full cache got `TRYAGAIN` for ever, in place of `OOM`

## Found by

A model, testing the clients.

## How it showed

Four clients kept renewing lifetimes of an hour. A write that could not fit waited 2 s each time, and was told that dead keys had yet to give their quota back.

## Cause

More than 64 lifetimes with no deadline yet passed for dead data, and the write waited until there was none. Keys that keep ending would have held it in the same way.

## Fix

A write waits for one sweep that began after it found no room, and the quota's verdict then stands. The requests that had come by then share that sweep, unless one of them leaves dead data.

Going by the sweeper's earliest deadline was rejected by reading, since it does not cover keys that keep ending.

## Test

`pytest tests/clients -k B3063`, with renewals and with lifetimes of 1 ms.

## Cost

None.
