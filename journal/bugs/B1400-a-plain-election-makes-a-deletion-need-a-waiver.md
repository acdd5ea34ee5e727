# B1400: after a plain election, a deletion needs `--without`

## Found by

It was a known cost of the fix of [B46](B46-restore-hides-the-loss.md).

## How it showed

A tenant's only holder was stopped, and the replicas were restarted in turn. `tenant delete` then failed, and asked for `--without`, though the ledger had lost nothing. A restore has the same check.

## Cause

Only a leader knows whom it has heard. So after any election, a holder that was already down counts as one that the ledger may have forgotten.

## Fix

The log now names the members' starts, and the hosts that its leaders have heard (`ledger/src/rewinds/muster.rs`). It forgets those hosts when most of the starts change at once, since only then can the group have gone back. A holder that it still names needs no waiver.

One start that runs on is not enough. It may have been behind while the rest committed entries and lost them.

## Test

`pytest tests/clients -k B1400`. Those of B46 and B120 show that a rewind still needs the waiver.

## Cost

One entry when a replica restarts or a group first hears a host. If a second replica restarts within 50 ms of the first having caught up, that counts as a start of most of the group, and the waiver is needed as before.

## What failed

The leader first named a new start as soon as it heard it. That entry could become the start's floor, and if the leader was cut off just then, nobody could be elected without it. A test of elections failed in 6 runs of 20, and in none of 20 before.
The entry now waits until the start asks how far the log is committed.
