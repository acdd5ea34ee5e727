# B90: cursors outlived their tenants

## Found by

The model that tested neighbours.

## How it showed

90 deleted tenants kept 312 MiB charged for up to an hour, and a neighbour was turned away.

## Cause

Cursors were forgotten only after half an hour with no connection.

## Fix

They are freed within 2 s of the end of their tenant's sessions: a deletion, a move or a new secret (`resp/src/tenants.rs`).

Tenants that stay could fill the pool in the same way. So all of a host's cursors share a sixteenth of it, and the tenant whose cursors take the most loses one first (`resp/src/cursors.rs`).

## Test

`test_the_cursors_of_many_tenants_do_not_fill_the_pool` in `tests/clients/test_fairness_neighbours.py`, and `tests/clients/test_relays_costs.py`.

## Cost

A tenant with thousands of open scans can lose the oldest because of its neighbours' scans. All cursors are under one lock.

## What failed

The first fix freed only the cursors of tenants that had gone.
