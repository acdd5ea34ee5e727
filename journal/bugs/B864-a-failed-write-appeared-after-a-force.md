# B864: a write that got `TRYAGAIN` appeared after a forcing

## Found by

The model that tried the known limits on real nodes.

## How it showed

The mirrors and the ledger died under a write that was too large to ride. It got `TRYAGAIN`, and was in the data after `ledger force` and `reinstate`.

## Cause

Its commit was whole on the owner's disk, where nothing told it from an acknowledged one.

## Fix

The owner syncs the hashes of such commits as void before it answers their writers. Holders ask each other for those, and leave the commits out of what they offer.

**A part is open.** Only the owner has that record. The write can still appear if the owner's disk hangs for over 0.25 s and the process then dies, if that disk is lost while a mirror has the commit, or if the owner does not answer.

## Test

`pytest tests/clients -k B864`. The case in which the owner loses `heads` is expected to fail.

## Cost

One sync before such an error. After a forcing, one more call between holders for each tenant that has commits past its head.

## What failed

Answering `UNKNOWN` for every sealed commit would close the rest. It was not built, since every loss of both mirrors and every failed sync would then leave writes in doubt, and job queues die of that.

A void by generation and version number was dropped on paper. Another branch uses the same numbers, so it could have hidden acknowledged writes.
