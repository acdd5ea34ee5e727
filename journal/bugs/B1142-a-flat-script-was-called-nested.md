# B1142: a flat script was called "nested too deeply"

## Found by

A model that tested for the list of known bugs.

## How it showed

A script of 250,000 short statements was told that it was "nested too deeply, or over its limit of 128 MiB of memory".

## Cause

Its sandbox died while it was compiled, since the whole syntax tree is built first. The enclave cannot tell a lack of memory from a lack of stack, and named the rarer first.

## Fix

The error names both limits, memory first. The manual says that compiling takes memory.

## Test

`pytest tests/clients -k B1142`.

## Cost

The error's text has changed. Such a script is still refused.

## What failed

Nothing else was tried.
