# B66: a failed move leaves a tenant unwritable

## Found by

The model that tested disks.

## How it showed

A failed move leaves a tenant with one copy unwritable, if a dead block is damaged. Simulator seed 40440894 looks the same: its owner cannot read what
the target lacks, and boots every second.

## Cause

By reading, and not yet confirmed: `mirror/src/ship/mod.rs:185`, `placement/src/handover.rs:167`.

## Fix

None yet.

## Test

Expected to fail, and seen to fail on 0.4.0:

- `test_a_move_that_meets_a_dead_block_leaves_the_tenant_writable` in `tests/clients/bugs/test_failing_disks.py`

## Cost

None yet.

## What failed

No fix has been tried.
