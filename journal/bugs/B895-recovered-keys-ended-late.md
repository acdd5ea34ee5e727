# B895: recovered keys ended up to 8 s late

## Found by

The model that tested the archive.

## How it showed

A key that got its lifetime just before a point, backup or clone ended later in the new tenant than in its source.

## Cause

A lifetime's start is at first only in its owner's memory, and a copy did not have it stored first.

## Fix

The owner stores the starts before it pins a version.

A part stays open, by reading: a lifetime that is set between that and the pin still starts late, as do all if storing them takes over a second. No test shows that.

## Test

`pytest tests/clients -k B895`.

## Cost

A copy can wait for one commit.

## What failed

Nothing.
