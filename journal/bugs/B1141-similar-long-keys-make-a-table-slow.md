# B1141: similar long keys make a Lua table slow

## Found by

The model that fixed B927.

## How it showed

A script that makes 60,000 nearly equal strings of 257 bytes the keys of one table passes the limit of 1 s. It gets `ERR`, and has no effect.

## Cause

A table places a string by the library's hash, which reads only 32 of its bytes.

## Fix

Keelbox makes every long string itself, and now gives it a hash of all its bytes.

The field is private, so one line of unsafe code reaches it through a struct with the same fields. Rust does not promise that the two are laid out alike. So the library is pinned, and the build fails if the layouts differ: it turns one into the other in a constant, which the compiler rejects if a field lies on padding. A twin with `repr(C)` was seen to fail in that way. The field is also checked before each write. It runs only in a sandbox, which holds no key. A release of the library that hashes every byte would replace it.

## Test

`pytest tests/clients -k B1141` runs 10,000 keys. `eighty_thousand_similar_keys_spread_over_a_table` in `lua/heap.rs` has the find's size, and counts collisions.
A script of that size is no steady test: on a busy machine, a test build took 0.5 to 0.7 s just to make the strings, and 0.8 s or over the limit with them as keys.

## Cost

A second pass over each new long string, which was not timed. Keys of 32 bytes or more come in a new order in `pairs` and `cjson.encode`.

## What failed

Interning by a better hash mended the making of such strings, but not their use as keys. Patching the library would mean keeping a copy of it here. Lua's own hash over every byte was tried, in the hope of Valkey's order of keys. It gave another order, and reads a byte at a time.
