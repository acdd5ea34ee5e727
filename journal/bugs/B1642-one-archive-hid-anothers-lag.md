# B1642: one archive hid another's lag

## Found by

The model that tested the operator's tools.

## How it showed

One of two archives was full for 50 s. `status` said that the archive had every write.

## Cause

A host kept one mark for each tenant, from whichever archiver had the newest.

## Fix

It also keeps, for each running archiver that is behind on a tenant, since when that has made no headway. The lag is the longest of all.

That missed an archiver which could not even read its archive, and so told the hosts nothing. `status` now lists each archive in [the ledger's register](../archives-in-the-ledger.md), and calls it behind once it has missed three whole rounds. With several archives it never says that they have every write, only how old the oldest whole round is.

The alerts still missed it. Each group's leader now exports how many registered archives are behind, and `KeelboxArchiveStuck` fires after 10 minutes of that.

## Test

`pytest tests/clients -k B1642`.

## Cost

The hosts' count begins at the round that failed, so it can be low by one interval. A timer that runs `--once` must give its interval as `--every`, or the new alert fires between its runs.
