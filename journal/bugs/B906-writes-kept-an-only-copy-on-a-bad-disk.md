# B906: writes kept an only copy on a read-only disk

## Found by

The model that tested the hosts' disks.

## How it showed

While a client kept trying to write, the tenant booted each second and was never copied to the healthy host.

## Cause

Each write was admitted and failed, which ended the generation and its copying.

## Fix

A tenant with no mirror holds writes and chores back while its disk is failing. One with mirrors does not, since it can be offered to them at once.

## Test

`test_writes_do_not_keep_an_only_copy_on_a_read_only_disk`, in `tests/clients/test_disks_one_fault.py`.

## Cost

None: those writes failed anyway.

## What failed

At first the writes that were held back did not count as waiting, so the alert for stalled writes fell silent. B87's test caught that.
