# B531: a rolling upgrade on a starved machine gave a write `UNKNOWN`

## Found by

`scripts/roll` from an optimised 0.6.0 to a development build, after the fix of [B530](B530-an-unsent-write-was-called-unknown.md). It had four cores, and the machine's load average was about 95.

## How it showed

One write got `UNKNOWN`, which fails the script. None of 228,982 answers was wrong, and the upgrade finished. The run was not repeated.

## Cause

Unknown, since the load keeps only a failure's first word. Hosts of 0.6.0 still have B530, and relayed for about half of the run.

Three such runs at once also gave Redis clients 535 of "the tenant's owner was lost before it answered". A stopping host gives its last replies 100 ms, which a starved one may miss.
That has now been shown. An owner let go of a tunnel once it had handed its last replies to the trunk, and its exit could destroy those that were still on their way.

## Fix

An owner that has left a tunnel waits until the relay ends it, for 4 s at most, and does not exit before then (`resp/src/tunnel/far.rs`). So a relay that hangs can add that much to a stop.

## Test

`test_an_owner_that_stops_waits_for_a_late_relay_to_take_its_last_replies` in `tests/clients/test_relays_slow.py` gave that very `UNKNOWN` without the fix. `scripts/roll` has not been run again on a starved machine.

## What failed

An owner with a quota of 25%, 10% or 3% of a core did not show it, and nor did a relay that was paused for 2 s. It took a slow link between the two.
