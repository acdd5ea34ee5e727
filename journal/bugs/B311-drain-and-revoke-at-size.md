# B311: `host drain` gave up amid a copy, and `host revoke` read unpaced

## How it showed

A drain exited 1 while a large tenant was being copied. A revocation had both other holders read 64 tenants at once, at the speed of their disks.

## Cause

The drain took only a change in its counts of tenants for progress. A copy was read through in one call, with one deadline.

## Fix

The owners say what the copies still lack, and a fall in that is progress. One holder reads each copy, at the pace of refills, in steps of half a second. The command carries
the place from step to step, so a host reads nothing once it has gone.

## Test

The last two of `checks/sim/tests/placement/returns.rs`.
