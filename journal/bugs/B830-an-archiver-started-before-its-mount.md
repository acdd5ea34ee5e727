# B830: an archiver that started before its mount filed points in the wrong shards

## Found by

The model that tested the product against its specifications.

## How it showed

An archiver made a new archive of 16 shards beneath a mount point. The real one, of 32, then appeared. `status` showed no lag, and recoveries gave old data.

## Cause

The archiver read the root in each round, but took only the retention from it.

## Fix

Each round and each commit compares the root's shards and fleet with those of the start. If they differ the archiver exits with status 1, and its unit starts it again. The unit also waits for remote filesystems.

## Test

`pytest tests/clients -k B830` swaps the archive under a running archiver.

## Cost

One read of the root for each commit.

## What failed

Taking up the new root in the running process would have repeated all the checks of `--shards`, `--share` and `--keep` that a start makes.
