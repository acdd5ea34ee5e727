# B65: one upload makes healthy disks pass for slow

## Found by

The model that tested neighbours.

## How it showed

One `aws s3 cp` makes healthy disks of 125 MiB/s pass for slow, and every tenant moves again and again.

## Cause

Confirmed. The log's sync on the owner waits behind its own uploads, while the logs of its mirrors are nearly idle.

## Fix

The gauge counts the bytes that reads and syncs have under way. A second is taken off the log's lag for each 16 MiB that overlapped the append, and
only the rest is judged. Neighbours are still told the whole lag.

## Test

`test_one_tenants_upload_does_not_make_equal_disks_pass_for_slow` in `tests/clients/test_fairness_neighbours.py`. The script passes at 125 and at 60
MiB/s.

## Cost

A disk that moves over 16 MiB/s of its host's own bytes does not count as slow while it does.

## What failed

Nothing.
