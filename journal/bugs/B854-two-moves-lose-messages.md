# B854: a subscriber that was behind missed the messages between two moves

## Found by

The model that tested the Redis protocol.

## How it showed

A subscriber with a backlog never got what was published between two moves, and was not closed.

## Cause

It went from the first owner straight to the third, which could not know of the second.

## Fix

The subscriber brings a bookmark, and the third owner closes it. [The design](../subscribers-and-gaps.md) has the rest.

## Test

`pytest tests/clients -k B854`.

## Cost

Three new messages, at level 8. A fleet at level 7 keeps the bug.

## What failed

Nothing else was tried.
