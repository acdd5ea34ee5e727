# B1515: an interrupted clone's files outlast the deletion of both tenants

## Found by

The model that tested the last fixes, in a record under faults.

## How it showed

The host that was building a clone was killed. The clone was made again, and both tenants were deleted. The first try's files stayed, and `status` listed them as a leftover.

## Cause

They lie under an id that the ledger never got. A host keeps such a copy, since the ledger may have lost its tenant.

## Fix

The builder syncs a mark in its scratch folder before it writes the new tenant's files, and removes that before it sends the creation (`node/src/admin/unsent.rs`). A start that finds a mark removes those files, and has the mirrors remove theirs. A recovery is built in the same way. A builder that has been told to stop removes the files itself.

An old disk can bring a mark back. So the files stay if the ledger or the host knows the tenant, or it has written anything. A mirror that has seen the real creation removes nothing.

## Test

`pytest tests/clients -k B1515`.

## Cost

A few more syncs for each clone or recovery. They were not timed.

## Still open

The files stay until `tenant discard` if the builder dies between removing the mark and sending the creation, or never returns. So do a mirror's, if it stays down for 10 minutes after the builder's start, or stood in for another.

The model that tried to break this fix left files in two more ways: the builder restarts again before it has reached the ledger, or the only other host is killed during the copy. A builder that removes the files itself can leave their note, which has no data. Only the second restart has a test, which is expected to fail.
