# B1044: an empty score bound got `ERR`

## Found by

The model that tested the clients.

## How it showed

Valkey reads `""` and `(` as bounds at 0.

## Cause

Rust's parser refuses an empty number.

## Fix

An empty bound is 0.

## Test

`pytest tests/clients -k B1044`.

## Cost

Nothing that was measured.

## What failed

Nothing else was tried.
