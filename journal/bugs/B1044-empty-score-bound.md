# B1044: an empty score bound got `ERR`

## Found by

The model that tested the clients.

## How it showed

Valkey reads `""` and `(` as bounds at 0.

## Cause

Rust's parser refuses an empty number.

## Fix

An empty bound was made 0. That copied a fault, which Valkey 9.2 has mended, so [B1808](B1808-an-empty-bound-deleted-members.md) undid it.

## Test

`pytest tests/clients -k B1044`.

## Cost

Nothing that was measured.

## What failed

Nothing else was tried.
