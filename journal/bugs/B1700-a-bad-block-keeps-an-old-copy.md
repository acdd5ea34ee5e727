# B1700: a bad block keeps a copy that nobody needs

## Found by

The simulator, at `ca7bafc4`, in seeds 4,006,484 and 4,013,578. Seed 4,035,500 failed with the same words, and was not traced.

## How it showed

A mirror had a bad block and was replaced. It then kept its whole copy of the tenant. `status` lists the copy as a leftover that "may hold writes that the ledger has lost". Release 0.7.0 removed it.

## Cause

The fix of [B1201](B1201-unreadable-files-passed-for-examined.md) keeps a copy while the end of any of its segments cannot be read.

## Still open

No fix was built. The unread bytes could be the only trace of writes that a rewound ledger has lost, and no readable byte tells that case from this one. B1201's fix stays, since a silent loss is worse than wasted room.

`tenant discard` removes the copy, and so does the tenant's deletion.

## Test

`pytest tests/clients -k B1700` is expected to fail. It passes on 0.7.0, and without the bad block.

## Cost

The copy's room, until the operator discards it. The simulator's check is unchanged, so a long campaign now and then fails with "keeps".

## What failed

The first guess was that a deleted tenant's files stayed too. A test showed that they go.
