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

`pytest tests/clients -k B922`. It uses an operator's credential, one host and one shard. Several earlier tests also passed without the fix, and were dropped.

## Cost

A host that hangs in a round can cost eight slow failures for each group.

## What failed

Counting only a host's silences lost by reasoning: each tenant of the stopped group would then hold a call for seconds in every round.
