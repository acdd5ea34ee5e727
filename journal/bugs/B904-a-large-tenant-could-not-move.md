# B904: a tenant that was slow to verify could not move

## Found by

The model that tested the hosts' disks.

## How it showed

With `--verify full`, or on a host that had once found damage, each try stopped the tenant for 2 s and then failed.

## Cause

The target read every block only after the owner had drained, and the owner waits 2 s for it.

## Fix

Before it drains, the owner sends `Prepare`. A target that would have to read everything does so then, with the mirror's scrub, and its claim reads only the root. The message is behind level 8.

## Test

`test_a_tenant_that_is_slow_to_verify_moves`, in `tests/clients/test_disks_one_fault.py`.

## Cost

One more round trip between two hosts for each handover, while the tenant is served.

## What failed

A longer wait would have stopped the tenant for the whole reading. The reading shows no progress, so `tenant move` needs a `--timeout` that covers it.
