# B853: a full share made a program's subscriber miss messages

## Found by

The model that tested under stress.

## How it showed

While other clients of its tenant left replies unread, a program missed acknowledged messages, and its connection stayed open.

## Cause

The owner ends a run's connection if a frame finds no room for 2 s. The port later subscribed again, and told nobody of the gap.

## Fix

That of [B852](B852-planned-change-loses-a-programs-messages.md): the subscriber gets what it has missed, or is closed. In the case that showed the bug it is closed.

## Test

`pytest tests/clients -k B853` keeps a run away until its messages cannot be kept.

## Cost

A run is still held up for as long as its tenant's share is full.

## What failed

A free allowance for a run's small frames was not built. Each frame leaves a reply behind, and only the charge bounds those.
