# B936: a deletion leaves its last writes out of a running archive

## Found by

The model that tested what the manual and the journal admitted.

## How it showed

A tenant was written to and deleted between two rounds. It was recovered without that write.

## Cause

`tenant delete` does not wait for a last point.

## Fix

A running archiver asks every host twice a second whether a deletion waits for it. If the owner has been asked in the last 10 s, `tenant delete` has it hold the tenant's writes, and the archiver makes a point at once.
The tombstone is sent only when the archive has the head, and it names that generation, so a failover in between starts the wait again. The hold lapses 10 s after the command last asked, so a deletion that is killed leaves nothing to undo.
If the archiver runs and cannot store the point, the deletion fails, unless it has `--skip-archive`.

## Test

`pytest tests/clients -k B936`.

## Cost

Deleting a tenant with new writes waits for a round. One that no host serves is given 10 s to fail over, if a holder answers. A deletion that fails has held the tenant's writes meanwhile. A hung owner costs each deletion 2 s more.
With no running archiver, or for a tenant that cannot be served, a deletion still gives up the writes since the last point. So does one below level 8. Even with no archiver, a deletion waits until a restarted owner is 3 s old.
By reading, a write can also slip through if its thread stalls between its look at the hold and its taking effect, for as long as the deletion needs to find the tenant stored. No test shows that.

## What failed

Two designs lost by reasoning. Suspending the tenant first would leave it suspended if the command were killed, and would bring it back suspended. Keeping a deleted tenant's files until an archiver calls would keep them for ever in a fleet whose archiving has ended.

The model that tried to break the first fix found two holes in it. It took any archive's word for the running one's, so a host now keeps a mark for each. And it took a host that was silent, or had just started, for one with no archiver.

## Still open

The model that tried to break the last fix restarted an only copy's host just before the deletion. An archiver that then asked over 3 s late, or the slower of two, was not waited for. This has no test yet.
