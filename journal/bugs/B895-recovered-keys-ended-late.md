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

A tenant that can commit nothing is copied as it is after a second, since a copy matters most then. From level 10 its owner sends the starts along, sealed in one more segment that names the version (`region/src/open/aside.rs`).
A point and a backup are already a list of segments, so neither has a new format, and 0.9.0 passes over it. The copy stores the starts, and looks there before it falls back on the ledger's time. That had been put off on the guess that both formats must change.

What is left is what the source itself cannot do better. Starts die with their owner's process, so a copy from a later process has the [bound of a crash](../../docs/internals/archive.md#recovering-a-tenant).
By reading, so has a lifetime whose thread stalls, between its write and telling the background of it, until a healthy tenant has sealed and pinned that write.

## Test

`pytest tests/clients -k B895`. With both mirrors dead, a recovered lifetime started 1.9 s after its reply from an archive, and 1.0 s after it from a backup. The test now allows 0.5 s.

## Cost

A copy can wait for one commit. Meanwhile a write with a lifetime takes two trips to the ledger.
A copy of a tenant that can commit nothing is up to about 25 KiB larger. A generation that inherits an unstarted lifetime makes one read, beside its question to the ledger.

## What failed

The first fix left the lifetimes that were set between the storing and the pin, and gave up after a second however healthy the tenant was.

A smaller fix for the rest lost by reasoning: the copy could start such lifetimes no later than its point's time. That is when it was copied, not when they were set, so they would still end late, and a backup has no such time.
