# B1121: an early Ctrl-D became a NUL

## Found by

The model that tested the clients.

## How it showed

A Ctrl-D that was typed before the program started reached it as a NUL byte, so its input never ended.

## Cause

Linux stores the end of input as a NUL with a mark, and drops the marks when a terminal is made raw.

## Fix

The run first turns that key off, reads the lines that wait, and passes each on with the key that ended it.

## Test

`pytest tests/clients -k B1121`, which fails without the fix.

## Cost

None.
