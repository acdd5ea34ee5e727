# B895: recovered keys ended up to 8 s late

## Found by

The model that tested the archive.

## How it showed

A key that got its lifetime just before a point, backup or clone ended later in the new tenant than in its source.

## Cause

A lifetime's start is at first only in its owner's memory, and a copy did not have it stored first.

## Fix

The owner stores the starts before it pins a version. From then until the pin, a write asks for the time before it sets a lifetime, and so stores its end at once.
It waits for the starts as long as for any commit, which is 5 s.

A tenant that can commit nothing is copied as it is after a second, since a copy matters most then. Its newest lifetimes end late, as they would after a crash. By reading, so do those of one whose thread stalls, between its write and telling the background of it, until that write is sealed and pinned.

That is a limit by choice, and not by proof. The starts could travel beside the version, in new formats of point and backup. But no client was told an earlier end, and a lifetime may start 8 s late in any unhealthy fleet. [The manual](../../docs/internals/archive.md#recovering-a-tenant) states it, and the test asserts that bound.

## Test

`pytest tests/clients -k B895`.

## Cost

A copy can wait for one commit. Meanwhile a write with a lifetime takes two trips to the ledger.

## What failed

The first fix left the lifetimes that were set between the storing and the pin, and gave up after a second however healthy the tenant was.

A smaller fix for the rest lost by reasoning: the copy could start such lifetimes no later than its point's time. That is when it was copied, not when they were set, so they would still end late, and a backup has no such time.
