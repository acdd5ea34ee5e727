# B898: one replica that restarted on a full disk deadlocked its group

## Found by

The model that tested the ledger.

## How it showed

The old leader had one entry more than the others, and came back with no room. The others were "catching up" for good.

## Cause

That entry became everyone's floor. Only its holder could be elected, and it could not write a vote.

## Fix

A replica that stays behind with no leader asks its peers whether one has failed with the floor in its log. If so, it starts again, and copies those entries before Raft begins. The model of replicas has that step, as `CopyStranded`.

## Test

`pytest tests/clients -k B898`.

## Cost

A new service between replicas. The group waits 3 s before it tries this.

## What failed

The first version copied any log that reached the floor and was not outvoted. The model failed with disks of another history. The second copied only up to the floor, from a start whose log ended there. The model forked that too: the peer had not finished its own rounds, and was then outvoted. So only a start that has agreed gives its entries.

Two other fixes were rejected. Lowering the floor loses a committed entry if another disk is an old one. A file of ballast to delete does nothing for a failing disk, or beside a program that goes on writing.
