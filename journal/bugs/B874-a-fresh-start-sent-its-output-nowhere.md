# B874: a fresh start sent its output nowhere

## Found by

The model that tested programs.

## How it showed

A program closed its output. After a failover, its successor wrote to `/dev/null`, and the run exited 0.

## Cause

The run passed the close on by closing its own output, which the fresh start inherited.

## Fix

With `--restart`, the run keeps its output open, as it does with `--control`.

## Test

`pytest tests/clients -k B874`, which fails without the fix.

## Cost

A reader sees the end of that output only when the run ends.
