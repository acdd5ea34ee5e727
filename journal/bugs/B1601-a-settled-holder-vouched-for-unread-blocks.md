# B1601: a holder that had settled one rewind vouched for unread blocks after another

## Found by

The model that tried to break the fix of [B1201](B1201-unreadable-files-passed-for-examined.md).

## How it showed

The ledger went back twice. A mirror knew only of the first time, and could not read the lost writes. The owner knew of the second, and served the old data.

## Cause

That fix let the holder that answered decide whether its unread blocks mattered, by the rewinds that it knew of.

## Fix

Such a holder always says that it cannot read. The host that asks borrows the holders' milestones, and excuses that only if it has itself settled every rewind that they show.

## Test

`pytest tests/clients -k B1601`.

## Cost

A host that has missed a rewind can wait needlessly: see [B1600](B1600-a-mirrors-unread-log-stopped-a-tenant.md).

A settled rewind no longer makes a host doubt unread blocks. Before B1201's last fix it did so for a day, which by chance covered a second rewind that nobody had noticed. That case now serves old data until the blocks can be read, as in B1201's open part.

## What failed

Comparing whole milestones was dropped on paper, since hosts hear different entries before one rewind. Their authors are compared instead.
