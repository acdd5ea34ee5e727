# B894: the archive's lag was too low after a move

## Found by

The model that tested the archive.

## How it showed

A tenant with an old write that was not archived was moved, and the lag fell to nothing. An archive that was put back while no archiver ran showed no lag.

## Cause

A host counted a tenant's lag from when it first saw that tenant. It knows the archive only by what an archiver last told it.

## Fix

It counts from the archiver's last round, until an archiver tells it the age of that tenant's newest point. If that last round failed for the tenant, the lag is too low until the next.

From level 8 on, each round also tells eight hosts the number of each shard's manifest, with a digest of the archive's location. `verify` and the recoveries ask those hosts before they read a shard, and fail if its number is lower.
A recovery with `--at` says so and goes on.

`status` cannot tell. Neither it nor any host can reach the archive, so while no archiver runs, nothing that they see differs when the archive is put back.

## Test

`pytest tests/clients -k B894`.

## Cost

The lag of a tenant that was created since the last round is too high. The numbers are only in memory, so they are gone once all eight hosts have restarted with no round since. An archiver that goes on from the earlier state replaces them once it has copied all of a shard's tenants. If one stays unserved, the others' points can still lift the shard's number past the remembered one, which hides the loss.

## What failed

Going by what each owner knows of its tenants' points lost by reasoning. That is gone after a move or a deletion, and it would condemn a copy of the archive at another URL.

## A second opinion

A reviewing model refuted the limit. With no archiver, `status` cannot see a put-back, but after a few missed rounds it could say that it does not know. That part is open, and has no test.
