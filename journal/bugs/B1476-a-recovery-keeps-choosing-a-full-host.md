# B1476: a recovery keeps choosing a full host

## Found by

The model that tested the operator's tools.

## How it showed

The first host's disk was full, and another had room. Four of four runs of `archive recover` failed on the full one.

## Cause

`bulk::deal` gives the first missing tenant to the first host in every run, and `is_usable` ignores disks.

## Fix

It asks each host for its vacancy, as `tenant create` does, and passes over those with a bad disk or no capacity unless all are so.

## Test

`pytest tests/clients -k B1476`.

## Cost

One more question to each host.
