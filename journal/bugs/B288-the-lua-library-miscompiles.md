# B288: the Lua library compiled some scripts wrongly

## Found by

Random programs, run on Keelbox and on Valkey, before scripts had landed.

## How it showed

With no error. `a, b = ...` gave `b` the first value. A `local a` after an `if` kept another's value. `if 2 < (x and y or z)` could take the wrong branch.
`gsub` with a number as its replacement replaced nothing.

## Cause

The code generator and some standard functions of `rilua` 0.1.27.

## Fix

Keelbox generates the bytecode itself, from the library's syntax tree, and wraps those functions. [The journal](../scripts.md#the-runtime) has the options.

## Test

`test_random_programs_compute_what_they_do_in_valkey` in `tests/clients/test_scripts.py`.
