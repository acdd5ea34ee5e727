# B3045: A repair takes no account of clients

## Found by

[The run at full size](../full-size.md).

## How it showed

A zone of 100 hosts was killed for 30 s at the peak. Its loss failed 31,000 requests. The repair began on every host at 20 s, and set off 5 million failures and 122,000 changes of holders.
On six hosts with capped processors, it failed 27,000 requests after a loss that had failed 550.

## Cause

Only bytes were paced, so each host fenced all its small tenants within about a second. Clients timed out and came back through relays, which cost more.
Once half of a host's copies had been made again it was dropped, and on its return it was sent them again.

## Fix

Copies, changes of holders, returns and gifts [take turns](../repairs-take-turns.md), which lengthen while clients wait. A host that is away stays a holder until its repair has ended.
One slow heir can no longer hold all the hand-overs that run at once.

## Test

In `keelbox-placement`: `planner::budget`, and `planner::tests::repairs`, which counts fences and copies on 30 real planners.

## Cost

On a busy host a lost copy is made again within 50 s in place of 21, and within nine minutes if clients are waiting. A host's tenants take 10 to 20 s to come home under load, in place of one.
