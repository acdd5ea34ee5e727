# B1042: an embedded enclave that ran no scripts made django-redis lose increments

## Found by

The manual admitted it.

## How it showed

By reading. Without `enable_scripts()`, each script got an `ERR`, which django-redis takes for an overflow, as in [B9](B9-django-redis-loses-increments.md).

## Cause

The call was left to each program.

## Fix

`process::main` makes it. In a program that uses neither, django-redis is told `LOADING`, and raises an error.

## Test

`pytest tests/clients -k B1042`. It runs the example, which no longer makes the call. A test in `conversation/library.rs` has the error.

## Cost

Whatever a program does before `process::main` now runs again in each sandbox.
