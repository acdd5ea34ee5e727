# B894: the archive's lag is too low after a move, or after the archive is put back

## Found by

The model that tested the archive.

## How it showed

A tenant with an old write that was not archived was moved, and the lag fell to nothing. An archive that was put back while no archiver ran showed no lag.

## Cause

A host counts a tenant's lag from when it first saw that tenant, and knows the archive only by what an archiver last told it.

## Fix

None yet: this is open. A running archiver could date each tenant's lag by its newest point. With none running, the lag would have to travel with the tenant, and nothing can tell that the archive has gone back.

## Test

`pytest tests/clients -k B894` moves a tenant, and is expected to fail.

## Cost

None.

## What failed

No fix was tried.
