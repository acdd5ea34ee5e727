# B871: an upload whose key began with NUL was not listed

## Found by

The model that tested files.

## How it showed

No tool could find or abort it.

## Cause

A listing started after its marker's uploads, even with no marker.

## Fix

With no marker it starts at the beginning.

## Test

`pytest tests/clients -k B871`, which fails on 0.7.0.

## Cost

None.
