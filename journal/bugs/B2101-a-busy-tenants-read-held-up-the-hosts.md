# B2101: a busy tenant's waiting read held up every other tenant's

## Found by

The model that tested [the disk's budget](../disk-budget.md), which had brought it in. No release had it.

## How it showed

One tenant kept 400 connections busy with scripts, and sent `MGET`s of cold keys on 12 more. A third of the log's syncs were delayed by 20 ms, so the requests' depth stayed near 8.
A quiet neighbour fetched an object of 300 KB again and again. These are its longest waits in three runs of 20 s, on debug builds that ran side by side on a busy machine:

| Build | Longest wait, in ms |
|---|---|
| Before the budget | 113, 11, 45 |
| With it | 2,947, 2,549, 409 |
| With it, and no `MGET`s (one run) | 68 |
| With the fix | 93, 59, 33 |

## Cause

Only the first in line can begin, and it does so when its own task is polled. A request's task runs in its tenant's share of the processor, behind all that tenant's other tasks.
So the whole host's line stood still until the busy tenant's turn came round, with the disk idle.

## Fix

A request that has to wait does so in a task of the host's, which also starts the job. One that need not wait spawns nothing. Background work already waited in such tasks.

Handing the turn to the waiter would not have been enough: its place would have stood empty for 50 ms, and one tenant has more jobs than the least depth has places.

## Test

`a_request_that_is_not_polled_holds_up_no_other_and_one_that_is_dropped_does_not_run`, in `crates/store/src/budget/tests.rs`.
