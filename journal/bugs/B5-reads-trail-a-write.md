# B5: one stall made redis-py repeat a slow pipeline

## Found by

The model that tested Redis clients.

## How it showed

An `INCR` with 6,000 `GET`s behind it, over a slow link, applied twice.

## Cause

Once the write had been answered, the reads were taken for a new flight with no write in it, and had no deadline.

## Fix

A write stays at stake until its connection has been idle for 4 s (`resp/src/flight/mod.rs`).

## Test

`tests/clients/test_pipelines_stalled.py`.

## Cost

A read that takes over 4 s, soon after a write on its connection, now gets `TRYAGAIN`.

## What failed

Nothing.
