# B3027: `fallocate` succeeded without its room in a file with over 16 holes

## Found by

A model, testing programs and volumes.

## How it showed

An `fallocate` of 120 MiB over 120 holes charged 16 MiB. At the quota, writes into the rest failed.

## Cause

It filled only the holes that the inode remembers.

## Fix

For each part of its range that is no known hole, it asks the owner for the holes, 32 MiB at a time. The question is new, so it is asked from level 10.

## Test

`pytest tests/clients -k B3027`.

## Cost

One round trip to the owner for each 32 MiB of existing data, and for each MiB or 128 holes that it fills. One that only extends a file asks nothing.

## What failed

A flag in the inode for "a hole was forgotten" would save the question. But no stored file has it, so it would prove nothing of those.
