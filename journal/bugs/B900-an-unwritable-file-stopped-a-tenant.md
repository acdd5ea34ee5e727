# B900: one unwritable file stopped a tenant for good

## Found by

The model that tested the hosts' disks.

## How it showed

The owner could neither read nor write one segment. The tenant stayed `healing` beside two whole mirrors, and blamed a copy that was out of reach.

## Cause

A failed write of healed bytes was reported as an unreachable holder, so it never counted as a fault of the disk.

## Fix

It has an error of its own, which counts as one. The tenant is then offered to a mirror.

## Test

`test_a_tenant_leaves_a_file_that_can_be_neither_read_nor_healed`, in `tests/clients/test_disks_one_fault.py`.

## Cost

None.

## What failed

Nothing else was tried. The bad file is not replaced, so that host's copy stays damaged until cleaning or an operator removes the file.
