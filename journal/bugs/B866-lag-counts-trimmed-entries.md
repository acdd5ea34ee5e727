# B866: a group's lag counted trimmed entries

## Found by

The model that tested against public reports.

## How it showed

The lag stayed at 49 in an empty stream.

## Cause

It was the entries ever added less those read.

## Fix

It is at most the stream's length.

## Test

`pytest tests/clients -k B866`. Valkey 9.1.0 has the same fault, so the random comparison caps Valkey's lag at Valkey's `XLEN`.

## Cost

Nothing that was measured.

## What failed

Nothing else was tried.
