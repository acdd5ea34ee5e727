# B894: the archive's lag was too low after a move

## Found by

The model that tested the archive.

## How it showed

A tenant with an old write that was not archived was moved, and the lag fell to nothing. An archive that was put back while no archiver ran showed no lag.

## Cause

A host counted a tenant's lag from when it first saw that tenant. It knows the archive only by what an archiver last told it.

## Fix

It counts from the archiver's last round, until an archiver tells it the age of that tenant's newest point. If that last round failed for the tenant, the lag is too low until the next.

The other case is a limit. No host can reach the archive, so while no archiver runs, nothing that a host sees differs when the archive is put back.

## Test

`pytest tests/clients -k B894`.

## Cost

The lag of a tenant that was created since the last round is too high.

## What failed

Nothing.
