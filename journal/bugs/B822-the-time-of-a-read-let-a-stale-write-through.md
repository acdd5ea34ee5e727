# B822: the time of a read let a stale write through

## Found by

The model that tested the known caveats.

## How it showed

A client read an object, and noted the time. Another wrote within that second. `If-Unmodified-Since` with the noted time passed.

## Cause

That second is also the new version's `Last-Modified`, which passed unless an earlier version had been dated in it.

## Fix

A generation notes which names and listed prefixes were read in which second, before each read and again at its answer, with 100 ms of margin. A version that is dated in such a second stores the existing mark of doubt. A new generation assumes that all was read before it began, unless it makes the tenant's first file. So does one that has passed 8,192 notes, for the seconds that it forgets.

## Test

`pytest tests/clients -k B822`, which fails on 0.7.0. It has the steps of the check that `fca3d5d4` weakened.

## Cost

A hash and two notes for each read, and up to about 115 kB for each tenant, which its share does not count. It was not timed. No format changed. Rust code must wrap its own reads in `Files::showing`.

## What failed

Two designs were dropped unbuilt. Noting names at a transaction's end lets a writer slip between the lookup and the note. Keeping only each name's last read would doubt every slow upload of a key that is read meanwhile.

A time taken after a read's answer can still lie in a later second than a write that overlapped that read. Such a date is after the write, so it passes.
