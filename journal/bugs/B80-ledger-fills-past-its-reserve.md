# B80: The ledger filled a small disk past its reserve

## Found by

The model that tested the ledger.

## How it showed

On disks of 96 MiB the open volumes did not fit when they closed, and reads stopped. With a disk full to the last byte, `status` blamed the network and the peers.

## Cause

Open volumes are in memory, and were not counted against the disk. A replica that cannot write starts again and again, and `status` named only the first of its troubles.

## Fix

Twice the open volumes of all of a process's groups count as used. `status` and `/health` name a full disk first.

## Test

The two tests marked B80 in `tests/clients/test_ledger_outages.py`.

## Cost

A disk is full up to 72 MiB sooner for each group.

## What failed

Nothing.
