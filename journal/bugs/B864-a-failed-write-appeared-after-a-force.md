# B864: a write that got `TRYAGAIN` appeared after a forcing

## Found by

The model that tried the known limits on real nodes.

## How it showed

The mirrors and the ledger died under a write that was too large to ride. It got `TRYAGAIN`, and was in the data after `ledger force` and `reinstate`.

## Cause

Its commit was whole on the owner's disk, where nothing told it from an acknowledged one.

## Fix

The owner has the hashes of such commits synced as void, by itself and its mirrors, before it answers their writers. Holders ask each other for those, and leave the commits out of what they offer.
The writers get `UNKNOWN` unless two holders have the record, or the only one.

## Test

`pytest tests/clients -k B864`.

## Cost

Up to 0.75 s before such an error. Writes that are under way when an owner loses its last mirror, or an only copy's disk fails, get `UNKNOWN` where they got `TRYAGAIN`. After a forcing, one more call between holders for each tenant that has commits past its head.

## What failed

At first only the owner kept the record, and the error was certain even if the sync failed.

Then a ledger that still answered counted as one holder, to spare clients an `UNKNOWN`. The write could appear if that ledger was lost afterwards, with the one record. With one copy whose syncs failed there was no record at all.

A void by generation and version number was dropped on paper. Another branch uses the same numbers, so it could have hidden acknowledged writes.

## Why only `UNKNOWN` will do

Let a mirror sync the commit, and then be cut off. In one run its answer arrives, and the write is acknowledged. In another it does not, and the writer gets `TRYAGAIN`. Only the owner and the ledger know which.
If both then lose their disks, the two runs leave the same bytes, and `reinstate` must keep the commit for the sake of the first. So no record helps unless it reaches a further host, and a fleet of three has none.
