# B834: a busy tenant never got a point

## Found by

The model that tested what the manual and the journal admitted.

## How it showed

A tenant of 24 MiB overwrote its data faster than a slow archive took it. The archive grew, and gained no point.

## Cause

Each request was answered from the newest version, so the archiver chased segments that the cleaner removed.

## Fix

The owner holds the version with which a copy began. The hold belongs to the archiver's link, and ends with it. It also ends if the next request is late: after twice the copy's longest pause, from 10 s to 10 minutes.
A tenant has at most two holds. No message has changed.

## Test

`pytest tests/clients -k B834` overwrites the whole tenant before each pack is stored.

## Cost

While a copy lasts, its version's segments stay on the owner's disk. A move or a restart of the tenant ends the hold.

## What failed

These lost by reasoning. A hold that all archivers share could give `--once` a version from before its start. One fixed patience is either too short for a large fleet's round, or lets a paused archiver keep space for minutes.
