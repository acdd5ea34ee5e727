# B926: a small script was refused for its uncollected garbage

## Found by

The model that tested the Redis port.

## How it showed

A script that joined 5,000 short strings, or read 130 values of 1 MB in turn, passed the limit of 128 MiB.

## Cause

The Lua library took freed strings' contents for alive, so each collection waited twice as long as the last. It never collected after a function such as `redis.call`.

## Fix

A finalizer weighs what is alive as each collection ends, and allows as much garbage again, from 64 KiB to 8 MiB. Keelbox's functions may collect as they give their results. See `script/src/lua/heap.rs`.

## Test

`pytest tests/clients -k B926`.

## Cost

More collections. Their time was not measured.

## What failed

Collecting from the hook that looks for a cancellation was rejected. Its thousand instructions can make hundreds of large strings.
