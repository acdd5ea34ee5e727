# B30: An overdraft that had ended counted again

## Found by

The model that tested programs and volumes.

## How it showed

A tenant overdrew its quota by 180 MiB and deleted the file. Much later its quota was lowered under 60 MiB of writes that had succeeded, and the run ended with 75.

## Cause

The stored overdraft was updated only by changes near the quota. Deleting the file, or raising the quota, left it as it was.

## Fix

Whenever the owner reports room, it clears the overdraft. And no more is owed than the tenant is over its quota.

## Test

`tests/clients/test_volume_room.py`: `test_an_overdraft_that_has_ended_does_not_count_again`.

## Cost

One lookup for each reply. Not measured. No format changes.

## What failed

Capping it at the excess is not enough alone: a quota that is lowered far enough brings it all back.

The finder's script makes its overdraft with one large write, which [B79](B79-large-writes-get-no-enospc.md) now refuses, so it cannot decide. The test lowers the quota instead.
