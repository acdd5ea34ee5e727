# B1466: false clocks could have a later point chosen for a time

## Found by

A model that read the fix of [B591](B591-a-point-once-lacked-a-write.md). It was not shown on a fleet.

## How it showed

A host and an archiver together can date a point as early as they like. `--at` goes by a point's `until`, which only the ledger sets. But a point's exact time names it too, so one dated 14:00:00.000 would be chosen for `--at 14:00`.

## Cause

That fix took an earlier date to be harmless.

## Fix

A date that comes from those clocks is never a whole second. Of several points with one time, that time names the first. They can still hit a time with milliseconds, if they know it beforehand.

## Test

`false_clocks_cannot_give_a_point_a_round_time` in `crates/node`.

## Cost

A millisecond of a point's date.
