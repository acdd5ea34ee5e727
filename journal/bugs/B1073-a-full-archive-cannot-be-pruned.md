# B1073: an archive in a full store cannot be pruned

## Found by

It was on the list of known bugs, with no script.

## How it showed

`archive forget` failed, and freed nothing.

## Cause

Pruning and `forget` store a new manifest before they delete anything.

## Fix

None yet: this is open. It needs room that is set aside beforehand.

## Test

`pytest tests/clients -k B1073` is expected to fail.

## Cost

None.

## What failed

No fix was tried.
