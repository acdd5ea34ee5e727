# Sixteen databases, and a flush in an instant

## The problem

Ordinary settings of Django, Celery and Sidekiq name database 1, and a tenant had only database 0. And `FLUSHDB` deleted keys in place, so every command waited until it had finished: 174 s for 30 million keys.
Both need the same thing, a way to have several sets of keys side by side. Stored keys had to stay database 0, and they use every byte, so no prefix was free.

## The options

Only the last was built.

| Option | Against |
|---|---|
| A prefix on each key, in new spaces | Every command, scan, cursor and watch must add and strip it. `DBSIZE` needs a stored counter, so a blind `SET` would have to look its key up and rewrite the counter |
| Range deletions in the region | A new kind of entry in every layer of every lookup, and the totals must still be found by a scan. It gives no databases |
| A tree for each database | A flush drops a root, but the segments' live bytes still need a walk. Every chore and checkpoint would have 16 times the levels |
| **Shelves: the key's first byte has 240 unused values, so the five Redis spaces exist 32 times** | A region's totals grow by 744 bytes. `MOVE` copies a collection's members |

A transaction picks the byte, so no command knows of databases, and counts, scans and watches come for free. `SWAPDB` exchanges two bytes of a table. A large flush is a swap with a spare, and the
old deleting loop then runs on the spare. An unfinished flush of 0.5.0 opens as just that, which was tried with that release killed amid 400,000 keys.

## What needed care

- A blind write takes the region's lock only at its end, and asking for the table would take it at the start. So it presumes that nothing was ever swapped, and starts over if it was wrong.
  After a tenant's first swap its writes do ask, as those of a tenant with lifetimes always have.
- A read of a freshly emptied database looks at no key of the flush's commit. It must still wait for that commit's anchor, so it rests on the table.
- The quota comes back only as the background deletes. Leaving flushed keys out of it would let a tenant fill a disk by flushing. So a write that finds no room waits, and does not get `OOM`.
- A flush first deleted 20,000 entries by itself, in case that was all. After a load of ten million keys that took 1,029 ms on a busy machine, since a scan first sorts the unfolded commits. A database
  with many keys is now swapped at once, unless room is short, when only a write that deletes is taken.
- A `SELECT` in a transaction takes effect only if `EXEC` runs, but the requests behind it are already on their way to the owner. Holding them back would cost every pipeline a rule, so it is refused.

## Figures

On three cores of a busy machine, one run of `scripts/bench flush` answered a flush of ten million keys in 1.9 ms. Their space was back after 55 s, and the longest write meanwhile took 109 ms.
Three runs of `94c4c2d1` on 32 quiet cores answered in 1.7, 2.4 and 1.7 ms, had the space back in 23, 23 and 22 s, and held a write for at most 35, 31 and 35 ms.
