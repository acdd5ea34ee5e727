# B861: `TIME` went back between scripts

## Found by

The model that checked a record of clients' requests.

## How it showed

A script was told an earlier time than one that had run before it.

## Cause

A transaction reads the time before it takes the region's lock.

## Fix

The owner remembers the last time that it has told. A transaction that has an earlier one starts again. `TTL` obeys that too.

## Test

`pytest tests/clients -k B861`.

## Cost

Nothing that was measured.

## What failed

Nothing else was tried.
