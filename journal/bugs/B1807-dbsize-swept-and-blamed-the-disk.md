# B1807: `DBSIZE` swept, and then blamed the disk

## Found by

A model that tested the clients.

## How it showed

Beside eight writers of short-lived lists, `DBSIZE` took 41 s and then said "the disk is not answering". The disk was in memory.

## Cause

A count looks at each lifetime that has no deadline yet, and looking deleted the members of those that had ended. The sweeper had fallen behind, so there were ever more of them.
All that ran as a dry run, and any dry run that took 40 s was put down to the disk.

## Fix

A count only counts an ended key. If a crash could still bring that back, it deletes the key's own entries, as any read must, and no read deletes members.
The sweeper [keeps pace](../keeping-pace-with-dead-data.md), so the list stays short.

The error now says that reading took too long, because the disk is slow or the tenant reads too much. The code that times it cannot tell which.

## Test

`a_read_deletes_no_members_of_the_collections_that_it_finds_expired` in `crates/resp/src/commands/tests/time.rs`. No test reaches the error's new words.

## Cost

A small collection that a read finds expired gives its space back in the background.
A count still looks at each lifetime of the last few seconds. Under the find's load on a busy machine it took 0.06 to 0.51 s, where a `GET` took 0.01 to 0.15 s.

## What failed

Not sweeping was not enough by itself: with the sweeper behind, a count still took up to 24 s.
Having a count wait for the sweeper was rejected, since under steady writes the list is never empty.
