# B66: a failed move leaves a tenant unwritable

## Found by

The model that tested disks.

## How it showed

A failed move leaves a tenant with one copy unwritable, if a dead block is damaged. Simulator seed 40440894 looks the same: its owner cannot read what
the target lacks, and boots every second.

## Cause

Confirmed. An only copy counts without a comparison. Once a move had added its target, the owner was compared, lacked the dead block, and could fetch
it from nobody. No commit was then durable, and the cleaning that would have dropped the block waited behind them.

## Fix

An owner with no mirror still tries to fetch what it lacks, and counts if it cannot, as it did before the move. Cleaning then drops the segment, and
the target becomes whole. Seed 40440894 passes.

## Test

`test_a_move_that_meets_a_dead_block_leaves_the_tenant_writable` in `tests/clients/test_disks_failing.py`.

## Cost

None.

## What failed

Counting such an owner at once, with no comparison, gave up the repair from a former holder. It also left the newest commits out of the folder for
longer, which a simulator story noticed.
