# B318: a pause could put a lone replica's time ahead

## Found by

Reading, in the search for [B591](B591-a-point-once-lacked-a-write.md)'s cause. It has not been seen to happen, and is unlikely to be that cause: there, two replicas would have had to pause so at once.

## Cause

A replica read its monotonic clock and then its wall clock, and took both for one moment. If it was paused between the two, its estimate was ahead by the pause, up to a second, until its next reading.
In a group of one, a key could so expire early.

## Fix

Its own reading has a start and an end, as a peer's has, and a pause only widens the bounds.

## Test

`a_pause_beside_the_reading_of_a_lone_wall_clock_changes_nothing`, in `crates/ledger/src/replica/clock.rs`.
