# B154: clients took every descriptor, and the run never reached the fleet again

## Found by

The model that tested programs and S3 after the first fixes.

## How it showed

In an outage, 2,500 clients of a published port came, gave up and closed, under a limit of 4,096 descriptors. When the fleet was back, the run answered nobody, for good. 0.4.0 does the same.

## Cause

A connection keeps its two descriptors until a barrier has passed. A barrier needs a new connection to the fleet, and the ports took each descriptor as it came free.

## Fix

All ports share as many places as the limit allows, less 256 descriptors. Each port also has 16 of its own, so that clients cannot keep a program from calling out.

## Test

`test_clients_that_come_in_an_outage_leave_a_descriptor_to_reach_the_fleet`, in `tests/clients/test_run_starts_and_stops.py`.

## Cost

About 128 fewer connections at once under a low limit.

## What failed

An equal part for each port was weighed and not built: a program with five routes would have got a fifth of the clients that it had.
