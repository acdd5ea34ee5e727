# B1491: idle read-only connections filled their tenant's share

## Found by

The model that tried to break the fixes to records.

## How it showed

About 223 read-only connections had each run 30 scripts of 30 kB. The tenant's larger writes then got `TRYAGAIN` for as long as those lasted. No release did this.

## Cause

A fix to [B914](B914-noscript-for-ever.md) let each connection keep 1 MiB of scripts, not 32 KiB.

## Fix

That change is undone. Refused writes are worse than a `NOSCRIPT`, after which most libraries send the script again.

## Test

`pytest tests/clients -k B1491`.

## Cost

B914 shows past 32 KiB again.

## What failed

Sharing the texts between connections was not tried. It would not help a pool whose texts differ.
