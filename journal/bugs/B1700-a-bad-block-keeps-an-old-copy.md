# B1700: a bad block kept a copy that nobody needs

## Found by

The simulator, at `ca7bafc4`, in seeds 4,006,484 and 4,013,578. Seed 4,035,500 failed with the same words, and was not traced.

## How it showed

A mirror had a bad block and was replaced. It then kept its whole copy of the tenant. `status` lists the copy as a leftover that "may hold writes that the ledger has lost". Release 0.7.0 removed it.

## Cause

The fix of [B1201](B1201-unreadable-files-passed-for-examined.md) keeps a copy while the end of any of its segments cannot be read.

## Fix

A file that is no longer than a published version says has nothing beyond that version, whether or not it can be read. A host asked that only of the newest version, whose commits a replaced mirror never gets. It now asks it of each fence's version too.

## What is left

The copy stays if the unread file is longer than any fence shows, as after a failover that cut a commit off. Those bytes could be the only trace of writes that a rewound ledger has lost, and no readable byte tells that case from this one.
It also stays if the bad block is in an older segment, and the host lacks the fence's commit that lists it. `tenant discard` removes the copy, and so does the tenant's deletion.

## Test

`pytest tests/clients -k B1700`. Its case with a longer file is expected to fail.

## Cost

One read of the ledger's fences each time that a folder with an unread segment is examined. The simulator's check is unchanged, so a long campaign may still fail with "keeps".

## What failed

The first guess was that a deleted tenant's files stayed too. A test showed that they go.
