# B496: bytes for a linked run that was killed were dropped, with status 0

## Found by

The model that tested early answers and `keelbox exec`.

## How it showed

The run at the other end of a `--link` is killed. The program writes to its connection, closes it, and lives on until that run is given up. The status is 0. Had the program ended at once, it would have been 125.

## Cause

Confirmed. A channel that had been forgotten counted as having delivered everything. It is B170's fault, on a link.

## Fix

A channel that is given up notes which lanes had bytes that were not taken. If the program can no longer be told by a reset, the status is 125. A run that ends its channels itself has refused the rest, as a peer does that closes.

## Test

`test_bytes_for_a_linked_run_that_was_killed_give_125` in `tests/clients/test_run_beside.py`.
