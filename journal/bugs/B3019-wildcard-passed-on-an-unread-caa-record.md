# B3019: a wildcard certificate passed on a CAA record that no authority reads

## Found by

A model, testing the archive.

## How it showed

`certificate install` accepted `*.fleet.test` on a record of that very name, though nothing restricted `fleet.test`.

## Cause

The look-up began at `*.X`. An authority begins at `X`, and a DNS wildcard does not answer for a name that has an address of its own.

## Fix

Both are checked, since a lax wildcard record can still answer for the names below `X`.

## Test

`pytest tests/clients -k B3019`.
