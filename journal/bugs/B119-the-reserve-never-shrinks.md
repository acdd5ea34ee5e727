# B119: the reserve never shrank

## Found by

The model that tested the core.

## How it showed

After a tenant with 700,000 short keys had been deleted, a neighbour fitted 85 MB on a disk that took 185, and 136 after a restart.

## Cause

The reserve was the most that had ever been needed, and a ballast that was too long was never cut.

## Fix

Each region states its need for as long as it lasts. Other needs are forgotten 10 to 20 s after they were last noted, and the ballast is then cut.

## Test

`test_a_deleted_tenant_leaves_no_larger_reserve_behind` in `tests/clients/test_disks_full.py`.

## Cost

A mirror forgets the need of an owner that it has not heard for 20 s, as it always did at a restart.

## What failed

Nothing.
