# B90: cursors outlived their tenants

## Found by

The model that tested neighbours.

## How it showed

90 deleted tenants kept 312 MiB charged for up to an hour, and a neighbour was turned away.

## Cause

Cursors were forgotten only after half an hour with no connection.

## Fix

They are freed within 2 s of the end of their tenant's sessions: a deletion, a move or a new secret (`resp/src/tenants.rs`).

## Test

`tests/clients/bugs/test_relay_costs.py`.

## Cost

None. A tenant that stays keeps up to 6 MiB of cursors for half an hour, within its share, so many such tenants can still fill the pool.

## What failed

Nothing.
