# B1663: a fresh start cannot read its secret or its CA

## Found by

The model that tested the clients.

## How it showed

A run with `--restart` had its CA from a pipe, or its secret's file was removed after the start. At the next lost answer it exited 125, and said why.

## Cause

A fresh start executes `keelbox` again, which reads both files again.

## Fix

A fresh start inherits the CA, the latest secret and the devices to hide in a file in memory, which it closes before it builds the sandbox: `crates/run/src/restart.rs`.

## Test

`pytest tests/clients -k B1663`.

## What failed

This was rejected in 0.8.0, since a sandbox that started without the file would hide nothing. Since [B843](B843-a-program-read-its-secret-file.md) hides a filesystem, it needs no file.

## Cost

A changed `--ca` is not read until the run is started again.
