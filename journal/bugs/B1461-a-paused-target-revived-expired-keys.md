# B1461: an export to a paused server revived expired keys

## Found by

The model that tested the operator's tools.

## How it showed

The target held its writes for 15 s. A key that had expired appeared there with its 10 s again, and others ended 15 s late.

## Cause

Lifetimes were sent as spans, which count from when the write runs.

## Fix

The copy asks the target for its `TIME`, and sends each end as a date by that clock. A target that refuses `TIME`, or takes over a second for it three times, gets spans as before.

## Test

`pytest tests/clients -k B1461`.

## Cost

One more round trip for each 256 keys, if any has a lifetime. A string with a lifetime takes a transaction.
