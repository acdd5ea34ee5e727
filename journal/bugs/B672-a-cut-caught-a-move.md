# B672: the independent check expected service from a tenant that was caught in a move

## Found by

`local_faults.py --brief`, once. With every link between replicas cut, the injector's tenant gave `TRYAGAIN` for 90 s.

## Cause

An earlier fault had emptied the tenant's host. A tenant goes home once its host has been well for 10 s, and the cut came 10 s after that host's start. An owner takes 1 s to notice that the leader is gone, so it had drained the tenant, and the fence then waited.

That is [B308](B308-no-leader-stops-a-tenant.md). Of ten cuts aimed 8.0 to 10.7 s after such a start, four caught the move.

## Fix

That of B308: the owner takes its drain back.

## What failed

At first the check was changed: a cut that had caught a move was healed and made again, up to three times. That hid a fault of the product, and has been undone.

## What is left

The check still fails if its cut falls within the milliseconds for which the ledger has closed the injector's tenant. That is the open part of B308.
