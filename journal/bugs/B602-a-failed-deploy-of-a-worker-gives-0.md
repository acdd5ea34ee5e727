# B602: `keelbox restart` gave 0 for a worker that died at its start

## How it showed

In a run with no published or served port, `keelbox restart -- python3 missing.py` exited 0, and the run ended a moment later. With a port, the status was 125.

## Cause

It waited only for ports, so with none it answered as soon as the command had been executed.

## Fix

Such a command must spend 1 s at rest, with no thread that computes or waits for a disk or the volume. So a slow start does not use that second up. One that is busy for 10 s passes.

**What is left is a limit.** A worker that waits for an hour and then fails makes the same calls meanwhile as one that waits for work. A restart that ever returns 0 for the second does so for the first.

## Test

`pytest tests/clients -k B602`.

It includes a worker that passes, and fails later.

## Cost

The restart of a worker that is busy at once takes 10 s.

## A second opinion

A reviewing model tried to refute the limit, and could not.
