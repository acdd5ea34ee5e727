# B1468: two archives with one URL passed for one

## Found by

The model that tested the operator's tools.

## How it showed

Two machines each archived to their own folder of the same path. An intact archive was called put back, and a deletion waited for only one of them.

## Cause

The fleet knew an archive by its URL alone.

## Fix

From level 8 on, an archiver gives a new archive a salt of 16 random bytes. The fleet knows it by that and its URL. The salt is in the root, without which no command opens the archive, and an archiver exits if it changes.

## Test

`pytest tests/clients -k B1468`.

## Cost

Format 2 of the root, which 0.7.0 cannot read. An archiver must hear the fleet's level before it makes an archive. Two archives from before level 8 with one URL still pass for one.

## Still open

An archive is called put back once a copy of it at the same URL is ahead. Its objects are those of a real put-back, so only something outside them can tell the two apart. Its test is expected to fail.

## What failed

At first old archives got a salt too. The model that tried to break the fix put one back to before its salt, and it passed for current.

The salt was then an object of its own. A put-back archive passed for current if that was lost or damaged, and an archiver went on under its old name in an archive of 0.7.0 that was mounted over its own.

Judging an archive by the others at its URL lost by reasoning. Their manifests' numbers have nothing to do with its own, so that is the first bug again. An older archive that is mounted in another's place is read as it would be at any other URL.
