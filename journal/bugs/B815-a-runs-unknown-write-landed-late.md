# B815: a run's write got `UNKNOWN`, and later landed over a newer one

## Found by

The model that tested programs.

## How it showed

A run with no volume was cut off, and its program printed `UNKNOWN`. Another client set the key. When the cut healed, the old write ran.

## Cause

A run's barrier follows all that it has sent, or ends the connection that carried it. But a run with no volume skipped the barrier unless it had heard something.

## Fix

It skips the barrier only if one has also passed since it last said anything to the records.

## Test

`pytest tests/clients -k B815`, which fails on 0.7.0.

## Cost

The output of such a run now waits while the fleet is away, if it has spoken to the records since its last barrier.

## What failed

Deadlines on the owner's clock, as for B112, were considered. They need a new message and a trusted rate, and the barrier needs neither.
