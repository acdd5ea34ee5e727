# B162: a branch of over 128 fences looks like a fork

## Found by

The model that tested the operator's tools after the first fixes.

## How it showed

The ledger went back past a restore and 135 more fences. `reinstate --yes` asked for a choice, though nothing had forked. Afterwards `audit` showed no restore, and said that fences had expired.
No data was lost.

## Cause

A lineage keeps 128 generations (`KEPT_SPANS`), so it no longer reached the ledger's head.

## Fix

None yet.

## Test

`test_a_chain_that_is_135_fences_ahead_is_not_taken_for_a_fork`, in `tests/clients/bugs/test_long_histories.py`, which is expected to fail.

## Cost

None.

## What failed

Nothing was built. It is the limit that is left of [B55](B55-rewind-past-expired-fences.md).
