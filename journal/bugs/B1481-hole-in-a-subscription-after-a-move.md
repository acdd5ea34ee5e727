# B1481: a subscription made just after a move had a hole

## Found by

The model that tested the clients.

## How it showed

A subscriber added a subscription within a round trip of following a move. On that one it heard 670, 671, 680 and 681. Release 0.7.0 did the same.

## Cause

A client that comes from an earlier owner is offered the messages that were published before it came. Those that were still at the gate were matched against all its subscriptions, even ones made later.

## Fix

A mailbox lists the subscriptions that it has not brought along, and those take no such message.

## Test

`pytest tests/clients -k B1481`.

## Cost

After a move, a client's new subscriptions are charged twice.

## What failed

Nothing else was tried.
