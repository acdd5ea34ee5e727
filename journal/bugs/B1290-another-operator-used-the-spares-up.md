# B1290: a replica could not be replaced once another operator had used its spares up

## Found by

The model that tested the operator's tools.

## How it showed

`ledger replace` said to run `init` again, which made no new spare.

## Cause

`init` counted from the last serial that its own folder had given out, and `replace` from the ledger's.

## Fix

`replace` notes the ledger's serial in the folder, even if it then finds no spare.

## Test

`pytest tests/clients -k B1290`.

## Cost

None.
