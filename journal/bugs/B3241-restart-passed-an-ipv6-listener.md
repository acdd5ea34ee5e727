# B3241: `restart` passed a listener that took only IPv6

## Found by

A model, by reading.

## How it showed

The new command listened on `[::]` with `IPV6_V6ONLY`, where the gate cannot reach it, and `keelbox restart` exited 0.

## Cause

The kernel's table does not show that option.

## Fix

If the only listener is on `[::]`, the run tries to bind `127.0.0.1` at that port. That succeeds only if the listener takes no IPv4. A trial connection would have shown to every dual-stack server.

## Test

`pytest tests/clients -k B3241`.

## Cost

If the program binds that address without `SO_REUSEADDR` in the very moment of the trial, its call fails.
