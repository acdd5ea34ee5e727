# B65: one upload makes healthy disks pass for slow

## Found by

The model that tested neighbours.

## How it showed

One `aws s3 cp` makes healthy disks of 125 MiB/s pass for slow, and every tenant moves again and again.

## Cause

By reading, and not yet confirmed: `placement/src/disk_speed.rs:35` assumes equal loads.

## Fix

None yet.

## Test

Expected to fail, and seen to fail on 0.4.0:

- `test_one_tenants_upload_does_not_make_equal_disks_pass_for_slow` in `tests/clients/bugs/test_neighbours.py`

## Cost

None yet.

## What failed

No fix has been tried.
