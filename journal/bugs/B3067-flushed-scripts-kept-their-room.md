# B3067: flushed scripts kept a connection's room

## Found by

A model, testing the clients.

## How it showed

A read-only connection loaded 300 scripts, and another client flushed them. It loaded one more, and got `NOSCRIPT` for that after a move.

## Cause

The flushed scripts still counted towards the connection's 32 KiB.

## Fix

When an answer brings a higher count of flushes, the connection drops the scripts that bear a lower one.

## Test

`pytest tests/clients -k B3067`.

## Cost

None.
