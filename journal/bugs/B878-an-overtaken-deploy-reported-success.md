# B878: an overtaken deploy reported success

## Found by

The model that tested programs.

## How it showed

A new command hung before it listened, and a second `keelbox restart` rolled it back. The first exited 0.

## Cause

It looked for any listener on the port.

## Fix

Restarts are counted, and one that finds a later one under way gives 125.

## Test

`pytest tests/clients -k B878`, which fails without the fix.

## Cost

Of two restarts at the same moment, the first can fail though its command was sound.
