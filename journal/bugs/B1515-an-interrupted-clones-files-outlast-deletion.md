# B1515: an interrupted clone's files outlast the deletion of both tenants

## Found by

The model that tested the last fixes, in a record under faults.

## How it showed

The host that was building a clone was killed. The clone was made again, and both tenants were deleted. The first try's files stayed, and `status` listed them as a leftover.

## Cause

They lie under an id that the ledger never got. A host keeps such a copy, since the ledger may have lost its tenant.

## Fix

The builder reserves the new id in the ledger before it writes a file under it. The ledger then takes either the creation or an abandonment, whichever comes first. The builder abandons a build that fails. Any host that has
such files abandons it once the ledger has not heard the builder for 15 s. Each host then removes its own files. [The design's page](../reserving-ids.md) has the reasons. A recovery is built in the same way.

Until `upgrade finish`, the builder's mark on its own disk stands in (`node/src/admin/level_8.rs`). Files that a release before 0.9.0 has left need `tenant discard`.

## Test

`pytest tests/clients -k B1515`, the stories in `checks/sim/tests/stories/builds.rs`, and the model `builds`.

## Cost

One more entry in the ledger's log for each clone or recovery, in place of the mark's syncs. It was not timed. The ledger keeps 17 bytes for ever for each build that fails. A builder that the ledger's first group does not hear
for 15 s may have to start again.

## What failed

The first fix had the builder sync a mark in its scratch folder, and remove it before it sent the creation. A start that found a mark removed the files, and called the mirrors for 10 minutes to remove theirs. It left files if the builder
died just after removing the mark, was killed again before it reached the ledger, or never returned. So did a mirror that was away for longer, or had stood in for another.
