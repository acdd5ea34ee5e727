# B3111: the pauses of a processor quota passed for a slow disk

## Found by

CI, after other changes had shifted a simulated story's schedule.

## How it showed

Three hosts each ran for 25 ms of every 100. One said that its disk was slow, with syncs of 79 ms beside its neighbours' 2, and handed its tenants over. Nothing was lost. It was not tried on real processes.

## Cause

A pause was not held against the disk if it had made the heartbeat's timer late. But a quota's period is the heartbeat's, so that timer can fall due each time just as the process runs. Appends that spanned the pause then looked slow.

## Fix

The judgement also allows for the wait that the probe of starvation has measured, whose timer has another period for this very reason.

## Test

`hosts_that_run_for_a_quarter_of_each_heartbeat_fence_nothing` failed without it, unchanged. `a_pause_that_falls_between_each_two_heartbeats_is_not_the_disks` does not depend on a schedule.

## What failed

The first guess was [B501](B501-starved-hosts-fenced-tenants.md)'s missed heartbeats. The trace had no takeover, only a hand-over.

## Cost

On a host that waits over 8 ms for a processor, a disk must be slower by that wait and 40 ms more before it counts.
