# B859: Lua stored other values than Valkey's

## Found by

The models that tested the Redis port, the specifications and Lua.

## How it showed

`string.format('%.6d', 42)` gave `42`, `%x` of a negative number gave `0`, `gsub` kept the `%` of an escape, and hashes made with `bit` differed. No script got an error.

## Cause

The Lua library's functions only resemble C's, and single cases had been wrapped as they were found. Keelbox's `bit`, `struct` and `cjson` cast numbers as Rust does. The random programs used few functions, with tame arguments.

## Fix

Keelbox has [its own functions](../lua-libraries.md) for `string`, `coroutine`, errors, most of `table` and the base functions, and for `%` and `..`. They share one module for C's numbers.

## Test

`pytest tests/clients -k B859`. It compares 20,000 random calls with Valkey, errors' texts included. About 3,000 of them differed before. None of 200,000 does now (`LUA_CALLS`), apart from the words of a few errors that the test lists.

## Cost

Scripts that relied on a wrong result get Valkey's now, odd ones too: `s:sub(1, math.huge)` is empty, and `%s` refuses `nil`. [The manual](../../docs/internals/scripts.md) lists the differences that are left.

## What failed

The first version of the call for `%` named the wrong variable in its error. The comparison also showed that Valkey's `pcall` gives a third result for a table, that `struct.size` skips unknown letters, and that `cmsgpack` reads an unsigned 64-bit integer as signed.

The model that tried to break this fix timed one more cost, on a busy machine. Emptying a table of 8,000 items with `table.remove(t, 1)` took 1.1 s, where 0.7.0 took 0.4, so such a script could pass its time limit. Each item had cost two lookups of the table. `insert` and `remove` now look it up once.
