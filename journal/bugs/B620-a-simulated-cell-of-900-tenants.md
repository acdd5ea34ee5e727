# B620: a simulated cell of 900 tenants lost touch with a healthy ledger

## Found by

A [simulated kill](../tails-in-failures.md#the-other-tenants-in-a-failover) with three hosts of 300 tenants each, before heads were read again in small pages.

## How it showed

The killed host's tenants waited up to 4.4 s in each of 19 seconds. The commonest errors were `TRYAGAIN the ledger is out of reach`, and `NOAUTH` after a login that had failed.

## Cause

A simulated link has a window of 32 KiB, and the ledger was 28 ms away. So a page of 900 heads held the link for about half a second, and the answers to probes waited behind it.
A host counted only whole messages, and told the replicas that it could not reach the leader. When most hosts said so, the leader handed over.
The hosts then dropped the page that was arriving, and asked the new leader for it, which began the next round.

The first guess was that links were dialled again, each time starting another reading. The trace showed handovers instead.

## Fix

More bytes of an unfinished message count as an answer. A link that stops in the middle of one is missed as soon as before.

| The run above, with full pages | Handovers | Longest wait | Errors |
|---|---|---|---|
| Before | 100 | 4,430 ms | Over 16,000 |
| After | 0 | 216 ms | 13, all `UNKNOWN` for the lost owner |

A fence still waits for a page that is ahead of it.

## Test

`a_leader_whose_long_answers_are_still_arriving_is_not_replaced` restarts the hosts of 600 tenants, 60 ms from the ledger. A first reading has full pages, so the small ones had not ended the fault:
without the fix, the lead changed hands five times.
