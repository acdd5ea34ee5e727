# B180: a second rewind brought back a write that was given up

## Found by

The model that reviewed the fixes to the operator's tools.

## How it showed

`--keep ledger` gave a write up, and clients read the old value. The ledger went back again before any new write. `reinstate --yes` then kept the head that had been given up, and exited 0.

## Cause

The reinstatement's fence counted as a mere boot, so the other head seemed to have all that it had.

## Fix

No head covers one of a later era that it does not descend from. The operator must choose again.

## Test

`test_a_second_rewind_does_not_bring_back_a_write_that_was_given_up`.

## Cost

One more case with no default.

## What failed

Nothing.
