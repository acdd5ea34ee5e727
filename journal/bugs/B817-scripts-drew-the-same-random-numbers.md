# B817: scripts that arrived together drew the same random numbers

## Found by

The model that tested the Redis port.

## How it showed

100 pipelined scripts made 8 different ids, and overwrote each other's orders.

## Cause

Seeds within one transaction differ only in their high bits, and the Lua library's generator keeps the low 31.

## Fix

`script/src/lua/math.rs` seeds a `SmallRng` with all 64 bits. The commands that choose at random already seeded `SmallRng`.

## Test

`pytest tests/clients -k B817`.

## Cost

`math.randomseed(n)` still repeats its sequence, but it is not the sequence of 0.7.0.

## What failed

Mixing the seed alone was rejected. With 31 bits of state, two of about 50,000 scripts would share their whole sequence, however long an id they made.
