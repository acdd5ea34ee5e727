# B939: SIGTERM cut an API request that made headway

## Found by

The model that tested the operator's tools.

## How it showed

A clone that took longer than `--timeout` lost its connection, and the process exited 0.

## Cause

The time-out bounded the whole wait at a stop.

## Fix

The process waits for its operations, which end by themselves if they make no headway. The time-out now bounds only the wait for callers.

## Test

`pytest tests/clients -k B939`.

## Cost

A stop can take as long as the longest operation.

## What failed

Nothing.
