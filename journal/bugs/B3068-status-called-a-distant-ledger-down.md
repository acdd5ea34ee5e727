# B3068: `status` called a distant ledger down

## Found by

A model, testing the archive.

## How it showed

From 280 ms away, `status` said that every replica was down, and `ledger replace` advised `--offline`.

## Cause

One second covered TCP, TLS, the greeting and the question.

## Fix

A command gives each replica 3 s from its first question of that kind. Hosts keep their second.

## Test

`pytest tests/clients -k B3068`.

## Cost

A replica that hangs holds such a command up for 2 s more, once. It is still a fixed time: by counting round trips, it covers about 700 ms.
