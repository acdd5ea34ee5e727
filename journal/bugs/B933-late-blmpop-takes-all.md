# B933: a late `BLMPOP` took all from earlier waiters

## Found by

The model that tested the Redis protocol.

## How it showed

A `BLMPOP` with `COUNT` that came just after a push left nothing for the client that had waited.

## Cause

The line kept one element for each client ahead, but the newcomer then popped its whole count.

## Fix

The line knows each client's count. A newcomer pops at once only if that takes nothing from those ahead.

## Test

`pytest tests/clients -k B933`.

## Cost

Nothing that was measured.

## What failed

Nothing else was tried.
