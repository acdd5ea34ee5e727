# B927: scripts on long or similar strings never finished

## Found by

The model that tested the specifications.

## How it showed

`gmatch` or `struct.unpack` along 1 MB, or reading 40,000 similar jobs, passed the limit of 1 s.

## Cause

Each call copied its whole string. And the Lua library hashes only 32 bytes of a string, so each new job was compared with all the others.

## Fix

Functions borrow their strings. Keelbox interns those of 32 bytes or more itself, by a hash of every byte. As a table's keys they still collide: [B1141](B1141-similar-long-keys-make-a-table-slow.md).

## Test

`pytest tests/clients -k B927`.

## Cost

A long string that the library makes, such as an error's text, must be interned again before a script sees it. `scripts.lua` checks that.

## What failed

The first guess was that nothing could be done about the hash from outside. Not interning at all would have been wrong, since tables compare keys by identity.
