# B936: a deletion leaves its last writes out of a running archive

## Found by

The model that tested what the manual and the journal admitted.

## How it showed

A tenant was written to and deleted between two rounds. It was recovered without that write.

## Cause

`tenant delete` does not wait for a last point.

## Fix

A running archiver tells each group of the ledger so every 2 s, and asks every host twice a second whether a deletion waits for it. If the ledger knows of one, `tenant delete` has the owner hold the tenant's writes, and the archiver makes a point at once. [The design](../archives-in-the-ledger.md) has its own page.
The tombstone is sent only when the archive has the head, and it names that generation, so a failover in between starts the wait again. The hold lapses 10 s after the command last asked, so a deletion that is killed leaves nothing to undo.
If the archiver runs and cannot store the point, the deletion fails, unless it has `--skip-archive`. So does that of a tenant which no host serves, unless the archive has the ledger's head. That head is barred first, since its owner may only be out of the operator's reach.

Below level 8 it fails while a host remembers any archiver, and the owner has not heard that its head is stored. An owner of this release then holds the writes, and is asked again. A running archiver calls on each host that starts and then makes two rounds, and a deletion that hears of none asks again after 2 s.

## Test

`pytest tests/clients -k B936`.

## Cost

Beside a running archiver each deletion waits for a round, and the first after an archiver's end waits 10 s. A deletion that fails has held the tenant's writes meanwhile. A lost cell's tenants need `--skip-archive`.
With no running archiver, a deletion still gives up the writes since the last point.
Below level 8, a deletion in a fleet with no archiver takes 2 s more.

## What failed

Two designs lost by reasoning. Suspending the tenant first would leave it suspended if the command were killed, and would bring it back suspended. Keeping a deleted tenant's files until an archiver calls would keep them for ever in a fleet whose archiving has ended.

The model that tried to break the first fix found two holes in it. It took any archive's word for the running one's, so a host now keeps a mark for each. And it took a host that was silent, or had just started, for one with no archiver.

The model that tried to break the second fix restarted an only copy's host just before the deletion, and an archiver that asked over 3 s late was not waited for. The model that tested the operator's tools cut the operator off from a healthy owner, and the deletion went ahead after 10 s. Both came of keeping the archivers in hosts' memory.

The third fix at first went by the ledger alone, and so dropped an archiver that could not reach one leader. The hosts' word now counts too. It also counted an outage of the ledger as an archiver's silence, and let one group's outage hold up the rounds that other groups' deletions wait for.

The call on a starting host at first brought no round, so that host counted its lag from the call. And a waiting deletion went ahead as the level rose, before the archiver had entered the ledger. It now gives that 10 s.

## Still open

All of it is below level 8. An owner that runs 0.7.0 holds no writes, so one that comes between the last look and the tombstone is left out. So is one that comes while the command is paused past its hold (B1640).

Hosts that have all restarted since the last round know of no archiver that runs 0.7.0 or `--once`. That has a test that is expected to fail. A mark on each host's disk would miss the likeliest restart, the one that leaves 0.7.0, and was not built.

A round to another archive counts for the running one. By reading, a deletion that begins in the moment between the level's rise and the archiver's hearing of it does not wait.
