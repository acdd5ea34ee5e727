# B3021: The end of a cut input overtook Ctrl-C

## Found by

A model, testing programs and volumes.

## How it showed

Ctrl-C on `producer | keelbox run -- consumer` stored half a file in 42 of 148 tries on a busy machine, and in 6 of 148 under `keelbox exec`. The status could be 0.

## Cause

One thread closed the input at once, while the signal went through the runtime and the sandbox's first process.

## Fix

[An input that a signal may have cut](../a-cut-input.md) never ends.

## Test

`pytest tests/clients -k B3021`.

## Cost

A program that outlasts the signal by 20 s after its piped input has ended is killed, with status 125. Each `keelbox run` and `keelbox exec` has one more thread.
