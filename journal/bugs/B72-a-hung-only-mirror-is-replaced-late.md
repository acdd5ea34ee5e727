# B72: a hung only mirror is replaced late

## Found by

The model that tested disks.

## How it showed

A hung disk on the only mirror stops writes for 10 s, where 4 are promised.

## Cause

Confirmed. A hung mirror that has all the durable commits counts as whole. It stopped counting only when the 5 s stall had ended the generation, and
was replaced 4 s after that.

## Fix

An owner replaces a mirror at once when all its mirrors say that their disks are bad, and the tenant's writes have waited 1.5 s or are being turned
away.

## Test

`test_an_only_mirror_whose_disk_hangs_is_replaced_soon` in `tests/clients/test_disks_failing.py`.

## Cost

The writes that are waiting at that moment fail.

## What failed

Nothing.
