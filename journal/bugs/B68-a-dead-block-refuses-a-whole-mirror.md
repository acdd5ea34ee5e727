# B68: a dead block refuses a whole mirror

## Found by

The model that tested disks.

## How it showed

A tenant is `REFUSED` though its mirror has every live byte. Once, on older code, a tenant with two clones was logged as refused too.

## Cause

By reading, and not yet confirmed: `enclave/src/boot.rs:112,198`; journal/fleet-scale.md.

## Fix

None yet.

## Test

Expected to fail, and seen to fail on 0.4.0:

- `test_a_mirror_that_has_every_live_byte_is_enough` in `tests/clients/bugs/test_failing_disks.py`

## Cost

None yet.

## What failed

No fix has been tried.
