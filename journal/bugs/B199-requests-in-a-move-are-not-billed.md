# B199: requests that cross a move are not billed

## Found by

The model that tested the manual.

## How it showed

Of 195,000 pipelined requests through ten moves, 177,000 were billed.

## Cause

A relay takes each request that it has sent to an owner for billed, and tells the next owner to leave it out. The old owner may never have read it.

## Fix

None. The manual says so.

## Test

`test_a_pipeline_that_crosses_moves_is_billed_whole`, in `tests/clients/bugs/test_relay_costs.py`, which is expected to fail.

## Cost

None.

## What failed

Nothing was built. An owner that leaves in order could say how many requests it has counted. After a crash nobody knows, and a bill must never be too high.
