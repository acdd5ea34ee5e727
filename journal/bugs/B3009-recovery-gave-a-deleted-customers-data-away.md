# B3009: a fleet's recovery gave a deleted customer's data to the name's successor

## Found by

A model, testing the archive.

## How it showed

A timer ran the archive. A customer was deleted with `--archive URL`, another took the name, and the fleet was lost before the next run. `archive recover` exited 0, and the name's new secret opened the deleted customer's data.

## Cause

The deletion dropped its archivers as the tombstone landed, before any had noted it.

## Fix

It makes rounds until each archive has the note, and fails if one cannot take it. It does so too after a deletion that has failed but is in force. A running archiver makes rounds for 5 s after a deletion has last asked for one, and now makes one more as that ends.

## Test

`pytest tests/clients -k B3009`.

## Cost

One more round for each `--archive`.

An archive still cannot know of a deletion with `--skip-archive` until its next round ([B3222](B3222-skipped-archive-keeps-a-deleted-tenant-alive.md)), nor of one whose command or archiver is killed between the tombstone and the note. The name [waits for that note](../names-and-ids.md#a-name-waits-for-the-archives). Marking the tenant before the tombstone was rejected: the mark starts the 30 days after which its points are erased, and a deletion can be given up.
