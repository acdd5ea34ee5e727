# B1648: a second put-back, to a later copy, is missed

## Found by

The model that tested the archive's fixes.

## How it showed

Monday's copy of an archive was put back, and a round ran. Tuesday's was then put back. A recovery gave Tuesday's data with status 0, though Wednesday's had been archived.

## Cause

The round goes on from Monday's manifest, and lowers the ledger's number. Tuesday's is then not behind it.

## Fix

None has been tried. The mending manifest could be numbered above the ledger's, or the ledger could keep each manifest's digest. Run an archiver after every put-back.

## Test

`pytest tests/clients -k B1648` is expected to fail.

## Cost

None, since nothing was changed.
