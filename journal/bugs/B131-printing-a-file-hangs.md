# B131: Printing a file hung the run

## Found by

The model that tested clients.

## How it showed

`busybox cat FILE` hung for ever with no fault. So did a `write` to standard output from a mapping.

## Cause

The program holds its pipe's lock while it waits for the volume. A worker of our runtime slept on that lock in a non-blocking read, and the link that
would have fetched the bytes needed that worker. The sleep ignores signals, so SIGKILL could leave the run hanging too.

## Fix

Each pipe has a thread of its own, with its own table of descriptors, which copies to or from a socket: `crates/run/src/gate/pipes.rs`.

## Test

`tests/clients/test_run_starts_and_stops.py`: the two tests marked B131.

## Cost

One more copy of the standard streams. [The costs](../volume-fixes-cost.md) has the figures.

## What failed

Nothing. A plain thread was weighed, but it would keep the mount's descriptor open after a kill.
