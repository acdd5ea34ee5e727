# B3220: `whole_seconds` claimed too much after a large copy

## Found by

A model, testing the archive.

## How it showed

By reading. A copy that took several rounds held the version of its start, but the round in which it ended counted as whole. The round's time was also taken after the hosts had been asked.

## Cause

Any new point counted as the tenant's present state.

## Fix

A point counts from the round in which its copy began, and a round from before it asks the hosts (`archive/src/archiver/coverage.rs`).

## Test

`cargo test -p keelbox-archive overlapping_copies`. It tests the new rule alone, and no fleet has shown the old fault.

## Cost

An archive is now rightly behind while a busy tenant's copy takes longer than three intervals.
