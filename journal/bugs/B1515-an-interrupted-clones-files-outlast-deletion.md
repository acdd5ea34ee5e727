# B1515: an interrupted clone's files outlast the deletion of both tenants

## Found by

The model that tested the last fixes, in a record under faults.

## How it showed

The host that was building a clone was killed. The clone was made again, and both tenants were deleted. The first try's files stayed, and `status` listed them as a leftover.

## Cause

They lie under an id that the ledger never got. A host keeps such a copy, since the ledger may have lost its tenant.

## Open

No fix has been tried, and there is no test yet.
