# B855: `UNSUBSCRIBE` dropped messages that had been published

## Found by

The model that tested the Redis protocol.

## How it showed

A subscriber read on until its `UNSUBSCRIBE` was confirmed, and missed messages that had been acknowledged before it sent that.

## Cause

The confirmation went ahead of the mailbox, which then threw its messages away.

## Fix

No new message is addressed to the subscription. The confirmation waits for those at the gate and in the mailbox. A subscription whose end has not been confirmed is also carried through a move.

## Test

`pytest tests/clients -k B855`.

## Cost

`UNSUBSCRIBE` can take a round trip to the ledger while the tenant publishes.

## What failed

Nothing else was tried.
