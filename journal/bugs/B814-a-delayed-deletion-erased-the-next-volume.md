# B814: a delayed `volume delete` erased the next volume of that name

## Found by

The model that tested programs.

## How it showed

The network held the request. Its user deleted the volume again, and a run made a new one. The first request then erased that.

## Cause

The request has only a name.

## Fix

The command lists the volumes first, on the same connection. The owner now remembers each one's id and session from that list, and deletes only a volume that still has both.

## Test

`pytest tests/clients -k B814`, which fails on 0.7.0.

## Cost

Two lookups for each listed volume. A deletion fails if a run opens the volume between its two requests. No message changed, so older commands are guarded too.

## What failed

The first plan put the id in a new message. That would still have let the request erase a later run's writes to the same volume.
