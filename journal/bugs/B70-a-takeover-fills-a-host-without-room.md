# B70: a takeover fills a host without room

## Found by

The model that tested disks.

## How it showed

A takeover fills a host that has no room, and stops its tenants.

## Cause

By reading, and not yet confirmed: `placement/src/failover.rs:261`.

## Fix

None yet.

## Test

Expected to fail, and seen to fail on 0.4.0:

- `test_a_takeover_sends_no_copy_to_a_host_without_room` in `tests/clients/bugs/test_failing_disks.py`

## Cost

None yet.

## What failed

No fix has been tried.
