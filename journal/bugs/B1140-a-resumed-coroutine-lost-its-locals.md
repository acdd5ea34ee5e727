# B1140: a resumed coroutine lost its locals

## Found by

The model that fixed B859, by reading the Lua library's machine.

## How it showed

A coroutine yielded from within a function. Once that had returned, a metamethod overwrote the caller's newer locals, with no error.

## Cause

After such a return the library leaves the stack's top just past the results. It also let an iterator or a comparison yield, which Lua 5.1 refuses.

## Fix

`coroutine.yield` has each suspended function pad its results to its caller's last register, and refuses unless every frame is in a plain call.

## Test

`pytest tests/clients -k B1140`. The random calls of B859 run such coroutines too.

## Cost

A yield looks at each of its coroutine's frames.

## What failed

The first test passed without the fix, since it copied the locals before the metamethod ran.
