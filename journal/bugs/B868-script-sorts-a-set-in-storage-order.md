# B868: `SORT BY nosort` of a set was not in order in a script

## Found by

The model that tested against public reports.

## How it showed

Pages that a script took with `LIMIT` had other members than on Valkey.

## Cause

Such a set was sorted only for `STORE`.

## Fix

It is sorted in a script too.

## Test

`pytest tests/clients -k B868`.

## Cost

Nothing that was measured.

## What failed

Nothing else was tried.
