# B2000: a restarted host lost its tenants before its mirrors had dialled it again

## Found by

The simulator's story of a fleet that is killed and started again, on a seed whose timing other changes had shifted. By reading, 0.8.0 has it too.

## How it showed

The last host to start fenced its tenants. Less than 150 ms after its start, a mirror took them for being cut off from the other hosts. Nothing was lost, but the tenants moved and had to go home.

## Cause

Both mirrors had missed that host's port for seconds, and had 200 ms between their dials. Once they read its new fence, the ledger said that the owner's process was alive. So the old process's silence counted against the new one.

## Fix

A process is not taken for cut off until it has itself been in doubt for one time-out. An owner that was heard before is in doubt for longer than that anyway.

## Test

`cargo test -p keelbox-sim --test placement a_fleet_that_is_stopped_or_killed`.
