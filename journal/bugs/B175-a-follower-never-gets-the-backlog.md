# B175: a follower that had missed a backlog never got it

## Found by

The model that read the second fix of [B83](B83-backlog-on-slow-links.md). No release has it.

## How it showed

On links of 10 Mbit/s, one follower missed an outage's 45,000 anchors, and the third replica died. Nobody was served in the next 50 s, where the code before that fix took 17 s.
The follower fetched the same anchors about every 3 s.

## Cause

That fix only named a backlog's anchors, whatever the follower had. It then fetched those of many entries at once, and began again each time. Which time-out ended each try was not traced.
B83's tests slowed no replies, so fetching was free there.

## Fix

A leader sends whole entries for a minute to a follower that has asked for most anchors of a large one.

## Test

`test_a_follower_that_has_missed_a_backlog_gets_it_over_slow_links`, in `tests/clients/test_ledger_outages.py`.

## Cost

Such a follower's first try is wasted.

## What failed

Naming each entry only the first time that it is sent was weighed. A follower that has the anchors would then get them whole after any retry.
