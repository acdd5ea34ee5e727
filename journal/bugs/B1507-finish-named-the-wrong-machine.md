# B1507: `upgrade finish` named the wrong machine of a spread ledger

## Found by

The model that tested the operator's tools.

## How it showed

Only ledger-3, which takes a group from ledger-0, was still old. The refusal named ledger-0.

## Cause

It used the names in certificates.

## Fix

A name that several machines have is given with the address.

## Test

`pytest tests/clients -k B1507`.

## Cost

None.
