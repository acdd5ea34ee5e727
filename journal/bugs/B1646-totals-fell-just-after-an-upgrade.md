# B1646: totals fell just after an upgrade

## Found by

A testing model left it as a lead.

## How it showed

A host stopped just after `upgrade finish`. A reader with a fresh `--seen` was given less than an earlier one.

## Cause

Hosts keep each other's counts only from the first reading at level 8.

## Fix

`upgrade finish` takes that reading.

## Test

`pytest tests/clients -k B1646`.

## Cost

The finish takes as long as a `usage` more.
