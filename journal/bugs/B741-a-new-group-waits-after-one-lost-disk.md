# B741: a new ledger group waited for the operator after one lost disk

**Open.** Its tenants were not served. No write was lost, and no answer was wrong.

## Found by

Seed 1181066 of the simulator, at `48fcc44c`.

## How it showed

A slow disk held up one replica's first start, and the other two began without it. Within a second, one of those lost its disk. All three then said that the group had lost most of its disks, and waited.

## Cause

This is read from the logs. The slow replica had never taken part, so its disk had no history, just like a lost one. Going on from one disk of three could lose writes if two had really been lost, so the group waits for `ledger force`.
That is safe, but one lost disk should stop nobody.

## A possible fix

A new group could acknowledge nothing until every replica has stored some history. That has not been built or modelled, and `ledger force` was not tried on this seed.

## Test

None but the seed.
