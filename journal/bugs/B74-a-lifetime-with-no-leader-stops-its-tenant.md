# B74: a lifetime with no leader stops its tenant

## Found by

The models that listed the known bugs, from the journal, the documents or an earlier check.

## How it showed

With no leader, one lifetime or S3 write stops its whole tenant. The manual was changed in `494043c`, and the code was not.

## Cause

Replicas that are cut off from one another stopped witnessing dated anchors after 1 s, while hosts went on dating writes for 3.5 s, until the doubt was too wide. An anchor from
between those times waited for a leader, its generation was given up, and no boot could follow.

## Fix

A witness judges deadlines for 6 s after it last read a majority's clocks. By then hosts turn dated writes away before they run.

## Test

`test_a_lifetime_with_no_leader_stops_no_plain_request` in `tests/clients/test_ledger_outages.py`.

## Cost

A replica that is cut off, and whose two clocks are both slow, can let in a late write for 6 s of its own time instead of 1 s. Such a write is still never acknowledged.

## What failed

Turning dated writes away sooner was ruled out by reasoning. A host has no sign of the cut until the horizon has passed, which is when the witnesses began to decline.
