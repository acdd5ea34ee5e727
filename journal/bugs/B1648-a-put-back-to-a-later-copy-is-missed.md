# B1648: a second put-back, to a later copy, is missed

## Found by

The model that tested the archive's fixes.

## How it showed

Monday's copy of an archive was put back, and a round ran. Tuesday's was then put back. A recovery gave Tuesday's data with status 0, though Wednesday's had been archived.

## Cause

The round goes on from Monday's manifest, and lowers the ledger's number. Tuesday's is then not behind it.

## Fix

The ledger's numbers only rise. An archive that is below one takes a new id before it is written to, so Tuesday's copy is still judged by Wednesday's number. [The design](../archives-in-the-ledger.md) has its own page.

Wednesday's own copy has reached that number, though the archive has gone on under the new id. So a new id also makes every older id of the archive owe a whole round.

## Test

`pytest tests/clients -k B1648`, and every short history in `crates/ledger-client/src/archive_register/tests.rs`.

## Cost

After a put-back, deletions fail until the operator retires the old id.
