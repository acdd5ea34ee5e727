# B81: a failed restore kept its copy

## Found by

The model that tested the operator's tools.

## How it showed

Each restore that found no mirror left a whole copy on its host, which nothing listed or removed.

## Cause

The copy has the next generation's number, so it is a stray only two generations later.

## Fix

The host removes the segments that it made if no mirror takes them, or once the fence's slot has gone to another record.

## Test

`test_a_failed_restore_leaves_no_copy_behind`.

## Cost

None.

## What failed

A copy that fails half way or is cut short by a crash, and one that a mirror was sent, still stay until the tenant has booted twice. They cannot be told from the segments of a generation that has begun meanwhile.
