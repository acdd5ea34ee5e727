# B849: stalled subscribers took a host past `--memory`

## Found by

The model that tested hosts under stress.

## How it showed

150 stalled subscribers with 20 patterns each passed the cap. So did 70 tenants with one each, and a neighbour's `SET` got `TRYAGAIN`.

## Cause

A message's copy for each pattern was charged only until its transaction ended. The message's own charge was forced, and each subscriber could be 8 MiB behind however full the pool was.

## Fix

Each copy carries a charge that [can fail](B846-a-publishing-script-passed-the-cap.md). That alone would let a stalled subscriber stop its tenant's publishers. So one that has been over 32 KiB behind for a second is closed, once its tenant lacks room for as much again, up to 1 MiB. A publisher waits two seconds for room.

## Test

`pytest tests/clients -k B849`. Its host is killed if its peak memory passes `--memory`.

## Cost

Slow subscribers are closed sooner on a full host. One that is behind is looked at four times a second.
