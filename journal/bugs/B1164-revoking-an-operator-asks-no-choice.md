# B1164: revoking an operator asks no choice about what it issued (open)

## Found by

The model that listed the known bugs of 0.7.0.

## How it showed

`admin revoke stolen` exited 0, and an operator that `stolen` had issued stayed active. The command names it, but only after the revocation.

## Cause

Only `--with-issued` ends them, and its absence is taken for a choice to keep them.

## Fix

None has been tried. The command could demand one of two flags if the operator has issued any credential. `test_what_an_operator_has_issued_stays_unless_it_is_revoked_too` would change with it.

## Test

`pytest tests/clients -k B1164`. It is expected to fail.
