# B1464: a recovery in a fleet's first moments ignored the dates of ids

## Found by

The model that tried to break the fixes of the archive.

## How it showed

`archive recover --at`, run as the new fleet started, exited 1 for a tenant that was created after that time.

## Cause

A date counts only up to a day past the ledger's time, and a new ledger does not have the date at once.

## Fix

The limit goes by the later of the ledger's time and the operator's clock.

## Test

`pytest tests/clients -k B1464`.

## Cost

None.
