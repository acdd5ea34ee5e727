# B68: a dead block refuses a whole mirror

## Found by

The model that tested disks.

## How it showed

A tenant is `REFUSED` though its mirror has every live byte. Once, on older code, a tenant with two clones was logged as refused too.

## Cause

Confirmed. A takeover required every byte of each segment to be authentic, dead ones too, and the emptied owner cannot fetch past a bad frame. The
owner also offered the tenant for only 5 s. The refusal with two clones, on older code, was not looked into.

## Fix

If the gaps in a copy cannot be healed, the boot reads every live block of those segments, and begins if all are good. That is safe with mirrors,
since the owner counts only once it has been compared: no commit is durable until cleaning has dropped the segment. An owner that cannot heal offers
the tenant again every 10 s.

## Test

`test_a_mirror_that_has_every_live_byte_is_enough` in `tests/clients/test_disks_failing.py`.

## Cost

Such a takeover reads the damaged segments and walks the tree for each. Writes wait for the cleaning.

## What failed

Letting the owner fetch around the bad frame was not built, since nothing says where the next frame begins.
