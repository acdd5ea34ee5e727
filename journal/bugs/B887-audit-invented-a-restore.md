# B887: `audit` invented a restore

## Found by

The model that tested the ledger.

## How it showed

The ledger was lost, and the tenant reinstated, twice. `audit` listed a restore, and said that it had given up a good receipt.

## Cause

A fence's list of ancestors has one mark for a restore and for a reinstatement that kept commits with no anchor. Once that reinstatement's own fence was lost, the audit took the mark for a restore.

## Fix

Without its fence, such a mark counts as a restore only if the eras around it leave no room for a reinstatement. Otherwise the receipt is `unprovable`, and the reinstatement says from which generation its history is known.

## Test

`pytest tests/clients -k B887`.

## Cost

A real restore is not listed if its fence and a reinstatement's were both lost.
