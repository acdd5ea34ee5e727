# B1663: a fresh start cannot read its secret or its CA

## Found by

The model that tested the clients.

## How it showed

A run with `--restart` had its CA from a pipe, or its secret's file was removed after the start. At the next lost answer it exited 125, and said why.

## Cause

A fresh start executes `keelbox` again, which reads both files again.

## Fix

It is open.

## Test

`pytest tests/clients -k B1663`, which is expected to fail.

## What failed

Handing the old values on was weighed, and not built. A sandbox that starts without the secret's file hides nothing, so a secret that was only moved, or is put back later, would be readable.

## Cost

None, since nothing was changed.
