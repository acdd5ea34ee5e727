# B1283: a node that was ending could abort

## Found by

The model that worked on the ledger, once, in a test under load.

## How it showed

A revoked host ended with `SIGABRT`, and not with status 78.

## Cause

The crew's threads outlive the runtime. A task that one of them is polling as the runtime shuts down panics at its next timer, and a panic aborts. The test forces that. No log shows that it was the cause of the abort that was seen.

## Fix

Once the main task has its result, a panic on another thread no longer ends the process.

## Test

`cargo test -p keelbox-node --test ending`.

## Cost

None.

## What failed

537 starts of a revoked host did not repeat it.
