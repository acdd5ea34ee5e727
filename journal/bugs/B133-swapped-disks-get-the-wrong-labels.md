# B133: swapped disks got the wrong labels

## Found by

The model that tested the operator's tools.

## How it showed

Two unlabelled disks are swapped for 30 s. Each host labels the other's, and then refuses its own until the label is removed.

## Cause

The first look through the disk came after 10 s. By then the host had been refilled, and counted those copies as proof that the disk was its own.

## Fix

The copies that the disk had at the start decide. One that the host had to be given counts against the disk, as another host's does.

## Test

`test_unlabelled_disks_that_were_swapped_can_go_back` in `tests/clients/test_disks_host_log.py`. Its case of one cell is expected to fail.

## Cost

A disk from 0.3.0 that lacked most of its host's copies is labelled only [after two minutes](B201-an-adopted-disk-stays-unlabelled.md).

## What failed

Two hosts of one cell have the same copies, and a disk from 0.3.0 has nothing else that names its host. Those still get the wrong labels, as does any disk on which its new host
starts twice. The host's message then says which file to remove.

## Settled in 0.6.0

What is left is a limit, and will not be fixed: it concerns only an upgrade from an older release. See [settled limits](../settled-limits.md) for where it is stated, and what its test now asserts.
