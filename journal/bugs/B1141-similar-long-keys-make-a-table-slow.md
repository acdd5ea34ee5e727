# B1141: similar long keys make a Lua table slow (open)

## Found by

The model that fixed B927.

## How it showed

A script that makes 60,000 nearly equal strings of 257 bytes the keys of one table passes the limit of 1 s. It gets `ERR`, and has no effect.

## Cause

A table places a string by the library's hash, which reads only 32 of its bytes.

## Fix

None yet. The hash is a private field that only the library sets, so this needs a release of the library that hashes every byte.

## Test

`pytest tests/clients -k B1141`. It is expected to fail.

## Cost

None.

## What failed

Interning by a better hash mended the making of such strings, but not their use as keys. Patching the library would mean keeping a copy of it here.
