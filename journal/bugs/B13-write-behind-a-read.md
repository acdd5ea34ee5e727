# B13: a write behind a read was silent for 5 s

## Found by

The model that tested Redis clients.

## How it showed

In a stall of the ledger, three kinds of pipeline had no reply until the clients' time-out.

## Cause

Only the running batch's writes counted as at stake, and the first reply was kept back for the reads behind it.

## Fix

A write counts from when it is parsed, and so does any input that has not been parsed. A reply that fails for lateness gives the requests behind it no
new time.

## Test

`tests/clients/test_pipelines_stalled.py`.

## Cost

A pipeline of reads alone can get `TRYAGAIN` after 4 s of silence.

## What failed

Nothing.
