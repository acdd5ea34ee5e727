# B860: concurrent scripts got the same `TIME`

## Found by

The model that tested against specifications.

## How it showed

A limiter that names its entries by `TIME` let 100 clients in where 10 were allowed.

## Cause

`TIME` gave the whole millisecond of the ledger's last answer.

## Fix

Each request gets the next microsecond of that millisecond. When those are used up, it asks the ledger again. Within one script or `MULTI`, the time stands still.

## Test

`pytest tests/clients -k B860`.

## Cost

A tenant can read the time about 1,000 times for each answer from the ledger.

## What failed

A new microsecond for each call within a script was rejected. A script that runs again as long work would use up every millisecond that it waited for.
