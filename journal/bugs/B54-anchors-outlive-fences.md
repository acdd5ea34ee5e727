# B54: `audit` broke when anchors outlived fences

## Found by

The model that tested the ledger.

## How it showed

With a fence's retention shorter than an anchor's, `audit` called a sound chain broken.

## Cause

It took an anchor of a new generation without its fence for a fault.

## Fix

Such an anchor may follow a gap, as long as no older fence is still there. Fences expire oldest first.

## Test

`crates/admin/tests/audit.rs` tries every pair of points at which the two kinds may have expired. `tests/clients/test_ledger_time.py` has the first case.

## Cost

None.

## What failed

Nothing.
