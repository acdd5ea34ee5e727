# B1480: a planned change left a hole before an `UNSUBSCRIBE` was confirmed

## Found by

The model that tested the clients.

## How it showed

A program under `run --records` unsubscribed as its tenant got a new quota, or moved. It heard 74, 82, 83 and then the confirmation. Release 0.7.0 did not do that.

## Cause

Since B855's fix, an `UNSUBSCRIBE` stops new messages at once, and is answered later. A runner that left in between had the next one subscribe the client again first.

## Fix

A runner that is leaving first finishes an `UNSUBSCRIBE` that it has begun.

## Test

`pytest tests/clients -k B1480`.

## Cost

If the messages ahead of it are still at the gate after 2 s, the subscriber is closed.

## What failed

Stopping new messages only at the answer was rejected, since `PUBLISH` would count a client that never hears it.

By reading, the answer is still left to the next owner if a request ahead of it in the pipeline is fenced. That was not reproduced.
