# B1400: after a plain election, a deletion needs `--without`

## Found by

It was a known cost of the fix of [B46](B46-restore-hides-the-loss.md).

## How it showed

A tenant's only holder was stopped, and the replicas were restarted in turn. `tenant delete` then failed, and asked for `--without`, though the ledger had lost nothing. A restore has the same check.

## Cause

Only a leader knows whom it has heard. So after any election, a holder that was already down counts as one that the ledger may have forgotten.

## Fix

None: this is open, and no fix was tried. The log would have to record when each host was last heard, and when most of a group last started together.

## Test

`pytest tests/clients -k B1400`, which is expected to fail.
