# B141: a steady client holds up the stop of a whole fleet

## Found by

The model that read the mends of the rewritten relay.

## How it showed

With one ioredis connection sending a `GET` every 20 ms, stopping all hosts took 15 s, and about 730 commands got `TRYAGAIN` or `FENCED`. 0.4.0 stopped in 0.3 s, and that client saw no error.

## Cause

Since [B2](B2-sigterm-closes-amid-a-pipeline.md)'s fix a stopping host waits up to 15 s for each client to pause, even when no host is left to serve it.

## Fix

None yet. B2's fix stays, since that bug applied writes twice.

## Test

`test_a_client_that_never_pauses_does_not_hold_up_the_stop_of_a_whole_fleet`, which is expected to fail.

## Cost

None yet.

## What failed

A host that waited only 4 s when no other carried on passed that test. The model that read the change showed that it made redis-py apply a slow pipeline twice, in 6 runs of 6, so it was
undone. A fix has to let go early only of a connection whose unanswered requests have all had no effect.
