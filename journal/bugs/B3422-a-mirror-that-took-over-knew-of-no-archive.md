# B3422: after a ledger's loss, a mirror that took over knew of no archive

## Found by

A model, testing the fix of [B1952](B1952-a-forced-ledger-forgot-the-archive.md).

## How it showed

The ledger lost its disks, and was forced and reinstated. A mirror that had owned no tenant then took over. Before the archive's next round, `tenant delete` exited 0 without waiting, and the archive lacked the last write.

## Cause

A round told only the hosts for which it had points, and a host reads the register only once it serves a tenant. For this mirror that came after the register had gone.

## Fix

Each round tells every host that has answered it, even with no points. That still missed a mirror that was away during the round.
So every host now reads the register at its start and every 5 s, whether or not it knows of an archive. That replaced the read at each tenant's boot, and the signal for it.

## Test

`pytest tests/clients -k B3422`.

## Cost

One small call in each round to each host that has no news. Every host reads the register every 5 s, in a fleet with no archive too. That is 60 small reads a second on 300 hosts.

## What is left

A host that was cut off from both the archiver and the ledger, from before the first round until the ledger's loss, has nobody to learn from but the other hosts. The steps for forcing a ledger end with a round for each archive, which closes that.
