# B856: a long pipeline lost messages and its `WATCH`

## Found by

The model that tested the Redis protocol.

## How it showed

A connection whose writes ran for over 4 s missed messages, and its `EXEC` got nil though nothing had been written.

## Cause

Only the conversation can give a write more time, so the runner leaves and is replaced. Its subscriber and watches ended with it.

## Fix

Both wait in a locker for the client's next runner. [The design](../subscribers-and-gaps.md) has the rest.

## Test

`pytest tests/clients -k B856`.

## Cost

A client that adds a `WATCH` between two such changes of runner still gets nil.

## What failed

Nothing else was tried.
