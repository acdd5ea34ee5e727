# B1468: two archives with one URL passed for one

## Found by

The model that tested the operator's tools.

## How it showed

Two machines each archived to their own folder of the same path. An intact archive was called put back, and a deletion waited for only one of them.

## Cause

The fleet knew an archive by its URL alone.

## Fix

An archiver gives a new archive 16 random bytes, in the object `salt`. The fleet knows it by those and its URL.

## Test

`pytest tests/clients -k B1468`.

## Cost

One more request at each opening. An archive whose salt is lost or damaged counts as another, so a put-back that comes with that is not seen. Two archives from 0.7.0 with one URL still pass for one.

## What failed

At first old archives got a salt too. The model that tried to break the fix put one back to before its salt, and it passed for current.
An archiver also kept its salt when another archive was mounted over its own. It now exits, unless that one has no salt.

An archive that is seeded with a copy of another has the same salt, and so passes for it at the same URL.
