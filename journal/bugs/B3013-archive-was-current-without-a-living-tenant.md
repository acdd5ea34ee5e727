# B3013: an archive was current with nothing of a living tenant

## Found by

A model, testing the archive.

## How it showed

A tenant's host went down before the archive had met it. Every round counted as whole, and `status` and the gauges called the archive current.

## Cause

A round knew only the tenants that hosts served, and those that the archive had already.

## Fix

A whole round needs a census (`archive/src/archiver/census.rs`), which also counts what the ledger lists and what hosts keep unserved. [The design](../whole-rounds.md) has the options.

## Test

`pytest tests/clients -k B3013`.

## Cost

One more question for each host in each regular round, and a listing of the heads while anything is amiss. A host's restart costs one round that is not whole.
