# B268: A replaced leader's entry reached a follower's log after the floor was taken

## Found by

The model that read the fix of [B267](B267-a-replaced-replica-outvotes-the-right-log.md). A test then showed it.

## How it showed

As B267 did: the only log with some committed entries was set aside. In the test, a fence was published, and after the next start the head was the record before it.

## Cause

A follower checks the sender's start before an entry joins Raft's queue, and its report had only what had left that queue. At the start of a term the queue waits for a sync. If the leader is replaced within that sync, the
replacement's floor lacks the entry, and the follower appends it afterwards. The replaced leader's disk and the follower's then hold it in their own term, which passes for committed if both start again before they have heard of a later term.

## Fix

Each stream notes the highest entry that it has let in: `crates/ledger/src/replica/admitted.rs`. While one of a replaced start is above the log's last, the replica answers no probe, from any peer.
A stream stops counting once it has ended and a question has passed through Raft's queue behind it, since Raft may have turned the entry down.

## Test

`a_replacements_floor_covers_the_entries_that_wait_for_a_followers_sync`, in `crates/ledger/tests/ledger/twins.rs`.

## Cost

One more lock for each message from a leader. A replacement waits for a follower whose disk hangs with such an entry queued.

## What failed

The first form of the test passed without the fix. It waited until the new leader said that it led, which is only after the follower's sync.

Sending every probe through Raft's queue would have been shorter, and was not built. After any election, one hung disk would then hold up every start.
