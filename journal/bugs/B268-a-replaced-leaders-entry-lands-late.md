# B268: A replaced leader's entry may reach a follower's log after the floor was taken (open)

## Found by

The model that read the fix of [B267](B267-a-replaced-replica-outvotes-the-right-log.md). It was found by reading, and has not been made to show.

## How it showed

It has not. It would end as B267 did: the only log with some committed entries is set aside, and the hosts refuse those tenants.

## Cause

A follower checks the sender's start before an entry joins Raft's queue, and its report has only what has left that queue. At the start of a term the queue waits for a sync. If the leader is replaced within that sync, the
replacement's floor lacks the entry, and the follower appends it afterwards. The replaced leader's disk and the follower's then hold it in their own term, which passes for committed if both start again before they have heard of a later term.

## Fix

None.

## Test

None. B267's test should show it, with the leader as the replaced process and the follower's syncs held from the election until the replacement has agreed.

## Cost

None.

## What failed

Nothing was built. A probe's answer could wait until Raft has worked off what was admitted before the new start was noted.
