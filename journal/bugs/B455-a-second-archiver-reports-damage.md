# B455: An archiver reported damage when another had pruned

## How it showed

`archive run --once` beside a running archiver, which the manual advises before a deletion, exited 1 with "the archive's object ... is missing". `archive verify` then found the archive whole.
A running archiver logged the same in another run. An operator who believed it would move to a new archive, or `forget` the tenant.

## Cause

A round reads the manifest once. If another archiver then ends a pruning, it deletes packs that the older manifest points at. Readers look again in that case, but a round took it for damage, which ends
`--once` at once and keeps the hosts from hearing of new points.

## Fix

A round that has met damage lists the manifests. If there is a newer one, it reports that it was overtaken, and the next round reads the newer one. Real damage shows again then.

## Test

`what_another_archivers_pruning_has_deleted_is_not_called_damage`, in `crates/archive`.
