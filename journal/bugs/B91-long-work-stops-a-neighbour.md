# B91: long work stops a neighbour

## Found by

The model that tested neighbours.

## How it showed

Three tenants' `KEYS` stop a neighbour's large `MSET`s, and its small writes behind them.

## Cause

By reading, and not yet confirmed: `shares/src/lib.rs:95`; `enclave/src/session/submit.rs:276` locks before it has a thread.

## Fix

None yet.

## Test

Expected to fail, and seen to fail on 0.4.0:

- `test_other_tenants_long_work_fails_no_write_of_a_neighbour` in `tests/clients/bugs/test_neighbours.py`

## Cost

None yet.

## What failed

No fix has been tried.
