# B1468: two archives with one URL passed for one

## Found by

The model that tested the operator's tools.

## How it showed

Two machines each archived to their own folder of the same path. An intact archive was called put back, and a deletion waited for only one of them.

## Cause

The fleet knew an archive by its URL alone.

## Fix

The fleet knows an archive by a random id in its root, and not by its URL. An archive from before level 8 gets one at its first round. Two copies start with one id, and the first that is found behind the other takes a new one. [The design](../archives-in-the-ledger.md) has its own page.

## Test

`pytest tests/clients -k B1468`.

One test asked that an archive pass for current though a copy of it had newer points. That is byte for byte a put-back, so the test was turned round: the copy is not current until it has a new id and a whole round.

## Cost

Formats 2 and 3 of the root. After a put-back, the operator must retire the old id.

## What failed

At first old archives got a salt too. The model that tried to break the fix put one back to before its salt, and it passed for current. Such archives now share the first id zero, so one without an id is not current once any of them is registered.

The salt was then an object of its own. A put-back archive passed for current if that was lost or damaged, and an archiver went on under its old name in an archive of 0.7.0 that was mounted over its own.

Judging an archive by the others at its URL lost by reasoning. Their manifests' numbers have nothing to do with its own, so that is the first bug again.

Release 0.8.0 mixed the salt with the URL. That left copies at one URL as one archive, and made a copy at another URL a stranger ([B1830](B1830-an-old-copy-passed-for-current-at-another-url.md)).
