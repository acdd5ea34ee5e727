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

## Still open

Each of these has a test that is expected to fail. The first two came with the salt.

- A put-back archive whose salt is lost or damaged passes for current, and a recovery gives old data with status 0. The ledger would have to know which salts it has seen at a URL.
- So does one from 0.7.0 that was mounted over a running archiver's. An archiver that stopped at a missing salt would also stop for one lost object, or in the middle of a put-back.
- An archive is called put back once a copy of it at the same URL is ahead. Its objects are those of a real put-back, so only something outside them can tell the two apart.

## What failed

At first old archives got a salt too. The model that tried to break the fix put one back to before its salt, and it passed for current.
An archiver also kept its salt when another archive was mounted over its own. It now exits, unless that one has no salt.

An archive that is seeded with a copy of another has the same salt, and so passes for it at the same URL.
