# B931: a pause of 1 s after a move cut a download

## Found by

The model that tested files.

## How it showed

A relayed download from a former owner ended short.

## Cause

A tunnel to a host that has been replaced fails after 0.3 s of silence, so that waiting requests go to the new owner. A download cannot go there.

## Fix

While a body is being passed on, the relay's link waits 2 s more.

## Test

`pytest tests/clients -k B931`, which fails on 0.7.0.

## Cost

A relayed download from a host that hangs is cut 2 s later.

## What failed

A longer wait in the tunnel itself was rejected on reading: it would delay the failover of blocked Redis clients, and keep idle links to a hung host open for the next write.
