# B935: a fresh start forgot `nohup`

## Found by

The model that tested programs.

## How it showed

After a failover, SIGHUP killed a program that had been started under `nohup`.

## Cause

The run handles the signals that it passes on, and executing itself sets those to their defaults.

## Fix

It notes which were ignored at its start, and ignores them again first.

## Test

`pytest tests/clients -k B935`, which fails without the fix.

## Cost

None.
