# B936: a deletion leaves its last writes out of a running archive

## Found by

The model that tested what the manual and the journal admitted.

## How it showed

A tenant was written to and deleted between two rounds. It was recovered without that write.

## Cause

`tenant delete` does not wait for a last point.

## Fix

An archive's first round registers it in the ledger, and only an operator's `archive retire` ends that. `tenant delete` has the owner hold the tenant's writes until every registered archive has them. A running archiver makes that point at once, and with `--archive URL` the command makes it itself. [The design](../archives-in-the-ledger.md) has its own page.
The tombstone is sent only when the archive has the head, and it names that generation, so a failover in between starts the wait again. The hold lapses 10 s after the command last asked, so a deletion that is killed leaves nothing to undo.
If some archive does not store the point, the deletion fails, unless it has `--skip-archive`. So does that of a tenant which no host serves, unless the archive has the ledger's head. That head is barred first, since its owner may only be out of the operator's reach.

A recovery of a deleted tenant compares its newest point with the tombstone's version, and needs `--at` if they differ.

## Test

`pytest tests/clients -k B936`.

## Cost

Each deletion waits for a round, and one that fails has held the tenant's writes meanwhile. Whoever ends archiving must retire the archive. A script that ran `archive run --once` and then `tenant delete` now needs `--archive URL`. A lost cell's tenants need `--skip-archive`.

## What failed

Two designs lost by reasoning. Suspending the tenant first would leave it suspended if the command were killed, and would bring it back suspended. Keeping a deleted tenant's files until an archiver calls would keep them for ever in a fleet whose archiving has ended.

The model that tried to break the first fix found two holes in it. It took any archive's word for the running one's, so a host now keeps a mark for each. And it took a host that was silent, or had just started, for one with no archiver.

The model that tried to break the second fix restarted an only copy's host just before the deletion, and an archiver that asked over 3 s late was not waited for. The model that tested the operator's tools cut the operator off from a healthy owner, and the deletion went ahead after 10 s. Both came of keeping the archivers in hosts' memory.

The third fix at first went by the ledger alone, and so dropped an archiver that could not reach one leader. The hosts' word now counts too. It also counted an outage of the ledger as an archiver's silence, and let one group's outage hold up the rounds that other groups' deletions wait for.

The call on a starting host at first brought no round, so that host counted its lag from the call. And a waiting deletion went ahead as the level rose, before the archiver had entered the ledger. It now gives that 10 s.

All of those counted an archiver only while it kept calling, so one that had ended, or ran from a timer, was not waited for. Release 0.8.0 has that gap, and so has a fleet until its upgrade from that is finished.
