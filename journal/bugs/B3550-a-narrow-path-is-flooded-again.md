# B3550: a narrow path to the ledger is sometimes flooded a second time

## Found by

The simulator's `a_path_with_room_only_for_anchors_gets_no_more`, after other changes had shifted its schedule. The same test had failed once before, and then passed, in that way.

## How it showed

**It is open.** The path has 5 Mbit/s, which is room for anchors and little cargo. From the second second on, the p99 should be at most 60 ms. With the test's seed it was 61, with 3 dials and 36 commits that went bare as overdue. Seven other seeds had 55 to 58, and no dial.

## Cause

Not traced. The dials suggest that the budget's search for room overfilled the path again. Which change moved the schedule was not found either.

## Fix

None has been tried.

## Test

`a_path_with_room_only_for_anchors_is_flooded_only_once` has the old seed and limit, and is expected to fail. The old test keeps every limit, on three other seeds.
