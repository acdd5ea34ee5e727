# B1083: an import exited 0 though its source was being written

## Found by

A model that read the code. It had no script.

## How it showed

Keys are copied one by one, so the tenant got a state that the source never had.

## Cause

The manual said to stop the writers, and nothing checked.

## Fix

A copy keeps a hash of each key's name and value, and when it ends. At the end it reads the source again, and exits 1 unless the two readings differ only in keys that have expired.
An import of all the databases that have keys also exits 1 if the source's count of changes has risen.

## Test

`pytest tests/clients -k B1083`.

## Cost

The source is read twice, and the command keeps 48 bytes for each key and reading. A first pass over a live server now exits 1, having copied its keys.
A lifetime that is moved by under 2 s is taken for drift between the clocks.

## What failed

The first fix had only the count. Redis has one for all databases, a save sets it to zero, and a tenant has none. A tenant's version is no substitute, since upkeep and files move it too.

The message at first advised a repeat with `--replace`, which keeps the keys that the source has since deleted. It now advises an empty target, and `--replace` says how many such keys there are.

## Why `--replace` deletes nothing

Since 0.7.0 it copies into databases that have keys of their own, and overwrites only those of the same names. A key that an earlier copy brought, and the source has since deleted, is byte for byte a key that the target's own client could have written. Deleting it would lose acknowledged data for whoever merges two servers, and failing would break their scripts. So that is no fault.

## A second opinion

Another model tried to refute that, and could not. A list of copied names in the target would tell the two kinds of key apart, but an export's target is any Redis, 0.7.0's copies left no list, and the target's client may since have written such a key. Q52 promises only that each key is copied whole, and Q53 is about keys that are left out.
