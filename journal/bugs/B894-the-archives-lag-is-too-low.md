# B894: the archive's lag was too low after a move

## Found by

The model that tested the archive.

## How it showed

A tenant with an old write that was not archived was moved, and the lag fell to nothing. An archive that was put back while no archiver ran showed no lag.

## Cause

A host counted a tenant's lag from when it first saw that tenant. It knows the archive only by what an archiver last told it.

## Fix

It counts from the archiver's last round, until an archiver tells it the age of that tenant's newest point. If that last round failed for the tenant, the lag is too low until the next.

From level 8 on, each round also tells [the ledger](../archives-in-the-ledger.md) the number of each shard's manifest. `verify` and the recoveries fail if a shard's number is lower. An archiver or a `forget` that finds it lower marks the shard before it writes to it. The mark stays until all its living tenants are copied again, and for good for those that were deleted by then.
A recovery with `--at` says so and goes on.

`status` cannot reach the archive. After three missed rounds it says that it does not know.

## Test

`pytest tests/clients -k B894`.

## Cost

The lag of a tenant that was created since the last round is too high. Each round makes one entry of the ledger's log. A ledger that loses its records loses these too, and a `forget` with no `--config` cannot set the mark. The ledger keeps 8,192 marks of one archive. After that, a shard's next put-back lengthens its last.

## What failed

Going by what each owner knows of its tenants' points lost by reasoning. That is gone after a move or a deletion, and it would condemn a copy of the archive at another URL.

The first fix kept the numbers in eight hosts' memory. Restarts lost them, and other tenants' points could lift a shard past its number.

A first number that had waited for the ledger was set against another archiver's later one, which condemned an intact archive. And hosts went on believing an archive that had been emptied, until archivers also told them of tenants with no point.

The ledger at first kept one span of time for each shard. A second put-back stretched it over the tenants that had been deleted in between with every write archived.

## A second opinion

A reviewing model refuted the limit. With no archiver, `status` cannot see a put-back, but after a few missed rounds it could say that it does not know. It now does.
