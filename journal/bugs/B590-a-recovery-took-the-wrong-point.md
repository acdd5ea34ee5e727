# B590: a recovery took the wrong point

## Found by

The search for [B591](B591-a-point-once-lacked-a-write.md), which recovered every point of the archive's fault test, and not only twelve for each tenant.

## How it showed

Twice in 32 runs, `--at` with a point's `until` gave the next point, which had a write that was sent later. By reading, a recovery with no `--at` could also take a point that was not the newest.

## Cause

A point's own `time` names it, so that a listed time can be pasted. With two archivers, that can be the very millisecond of the `until` before it, and the later point won.
Points were also ranked by `until`, which is only a bound. It is up to a second late after replicas restart, so an older point can have the later one.

## Fix

An `until` wins over an equal `time`. Of one tenant's points that fit, the last that was made is taken.

## Test

`the_right_point_is_chosen_though_their_times_touch_or_overlap`.
