# B287: commands for database 1 landed on database 0

## Found by

The model that reviewed 0.5.0.

## How it showed

`valkey-cli -n 1 flushdb` emptied database 0.

## Cause

valkey-cli and ioredis carry on after a refused `SELECT`. Valkey would let them too, but it has sixteen databases.

## Fix

`resp/src/astray.rs` refuses that connection's commands on keys until a `SELECT` succeeds. The client's host tells each new owner. It covers a `SELECT` that is sent before the login, malformed, or shed.

The other commands that change a connection were read for the same fault:

| Refused | What follows | Done |
|---|---|---|
| A login for another tenant | The rest of its pipeline wrote one tenant's data into another | The same rule |
| `WATCH`, or a command in a transaction | `EXEC` runs nothing | Was so already |
| `MULTI` | It is never refused after a login, unless it is malformed | Was so already |
| `RESET`, `CLIENT TRACKING`, `CLIENT REPLY`, `SUBSCRIBE`, `HELLO` with a wrong version | Later commands still reach the keys that they name | Nothing |

## Test

`tests/clients/test_refused_settings.py`.

## Cost

A program that probes for databases must send `SELECT 0` afterwards.

## What failed

Nothing.
