# B2130: the simulator timed a path as too short, so nothing rode

## Found by

The model that tested [the path to the witnesses](../path-to-the-witnesses.md). The fault was the simulator's.

## How it showed

Three tests of `checks/sim/tests/narrow_paths.rs` failed after changes that did not touch the path. In three of four seeds nothing rode, even before any fault.

## Cause

An idle process runs every 10 ms. A packet that woke it was read before its clock had caught up, so it timed a path of 30 ms as 21. Every later answer seemed to have a queue of up to 9 ms, and the budget stopped cargo.
The first suspect, the new committer, decides to ride as the old one did.

## Fix

Once a path's conditions are set, every process runs in every millisecond. Worlds with no such path are as before, so their seeds are unchanged.

The right clock then showed a backlog of 211 KiB at 0.1% loss, from repeats. They are now kept for heavy loss, or for when no replica is spare.

## Test

Those three. `a_clean_path_gets_one_link_and_no_repeats` now also asks that writes ride.
