# B119: the reserve never shrinks

## Found by

The model that tested the core.

## How it showed

After a tenant with 700,000 short keys has been deleted, a neighbour fits 85 MB on a disk that took 185, and 136 after a restart.

## Cause

By reading, and not yet confirmed: `store/src/headroom.rs` only ever raises the reserve, and never cuts a ballast that is too long.

## Fix

None yet.

## Test

Expected to fail, and seen to fail on 0.4.0:

- `test_a_deleted_tenant_leaves_no_larger_reserve_behind` in `tests/clients/bugs/test_full_disks.py`

## Cost

None yet.

## What failed

No fix has been tried.
