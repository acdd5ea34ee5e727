# B2200: writes waited long after a narrow path had widened again

**Fixed.**

## Found by

The simulator's `narrow_paths.rs`, on other seeds than its own, and on its own once a narrow path no longer passed for a lossy one.

## How it showed

From 2 s after a spell at 0.25 Mbit/s, the p99 was 90 ms where the clean path's is 37.

## Cause

The spell's dropped packets had cut the link's TCP window and ended its slow start, so it grew by one packet in each round trip. The budget's own window lapsed much sooner, and the next burst's riders
waited in the socket. The story probably passed only on seeds in which the spell also made the host spread, since that dials cut links afresh.
The window was not traced. The cause was read from the backlog, and from the fix alone making the story pass.

## Fix

Once a link that was backed up has no queue left, a fresh connection takes its place.

## Test

`no_generation_ends_for_waiting_while_links_that_are_backed_up_deliver`, unchanged.
