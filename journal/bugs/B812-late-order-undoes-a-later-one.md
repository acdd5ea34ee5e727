# B812: an abandoned resumption undid a later suspension

## Found by

The model that reviewed the code.

## How it showed

An owner hung, and `resume` timed out at its caller. `suspend` then got 204. Seconds later the tenant served again.

## Cause

A try named a generation, but the order tried again on every newer one until the head looked right.

## Fix

Before each further try, an order reads all fences since its last head. The first that touches its matter ends it. See [late orders](../late-orders.md).

## Test

`pytest tests/clients -k B812`: a command that stands still, and random overlapping and abandoned orders beside hanging owners.

## Cost

Of two contrary orders that overlap, one fails with `unavailable`. An order that has missed two fences or more reads the history of fences once. No format changes.

## What failed

Comparing only the first and the newest head was rejected: it misses a change that was made and taken back, which is B813.
