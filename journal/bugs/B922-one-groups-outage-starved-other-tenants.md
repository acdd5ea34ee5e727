# B922: one group's outage kept points from healthy tenants

## Found by

The model that tested the archive.

## How it showed

With one of two ledger groups down, many tenants of the other got no point, round after round.

## Cause

After eight slow failures an archiver left a host alone for the round. The stopped group's tenants used those up, in the same order each time.

## Fix

The failures are counted for each host and ledger group.

## Test

None in the project yet. The case that first showed it now passes. Tests that stopped one of two groups, with 80, 240 and 399 tenants, also passed without the fix, so they were dropped. So did one with 142 tenants on one host and in one shard.

## Cost

A host that hangs in a round can cost eight slow failures for each group.

## What failed

Counting only a host's silences lost by reasoning: each tenant of the stopped group would then hold a call for seconds in every round.
