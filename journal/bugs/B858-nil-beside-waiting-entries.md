# B858: a blocking read gave nil beside entries that nobody took

## Found by

The model that tested the Redis protocol.

## How it showed

`XREADGROUP BLOCK` answered nil though 1,000 entries were waiting, while one earlier consumer was slow to take its own.

## Cause

A client took nothing while anybody was ahead of it in the line, even at its last attempt.

## Fix

An attempt that would pass over something in its reply first waits for those ahead. After a second it goes past them.

## Test

`pytest tests/clients -k B858`.

## Cost

A time-out can end up to a second late.

## What failed

Letting the last attempt ignore the line was rejected: a client with a short time-out would then always win.
