# B3035: an idle host forgot how far the ledger had got

## Found by

A model, testing the archive.

## How it showed

Three idle hosts heard the ledger for 12 s after it was copied, and were killed. The copy was put back. Nothing was forced, and an overwritten value was served.

## Cause

A landmark was saved only with a sync of `heads`, and only a changed head or host asked for one. A host with no head saved nothing at all.

## Fix

Nobody asks any more. Every 2 s a host saves whatever differs from its file, with or without heads.

## Test

`an_idle_host_remembers_how_far_the_ledger_has_got`, in `checks/sim/tests/stories/remembering.rs`.

## Cost

An idle host makes two small writes and one sync every 2 s, as a busy one did. Its file is written afresh when those have doubled it and added 32 KiB.
