# B3422: after a ledger's loss, a mirror that took over knew of no archive

## Found by

A model, testing the fix of [B1952](B1952-a-forced-ledger-forgot-the-archive.md).

## How it showed

The ledger lost its disks, and was forced and reinstated. A mirror that had owned no tenant then took over. Before the archive's next round, `tenant delete` exited 0 without waiting, and the archive lacked the last write.

## Cause

A round told only the hosts for which it had points, and a host reads the register only once it serves a tenant. For this mirror that came after the register had gone.

## Fix

Each round tells every host that has answered it, even with no points.

## Test

`pytest tests/clients -k B3422`. The one whose mirrors are away during the round is expected to fail.

## Cost

One small call in each round to each host that has no news. Mirrors now read the register every 5 s, as owners did.

## What is left

A host that has missed every round, and has served no tenant between the first and the ledger's loss, still knows nothing. The steps for forcing a ledger end with a round for each archive, which closes that. A read of the register at each start, or a question to every holder, would narrow it. Neither was tried.
