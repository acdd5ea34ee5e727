# B3222: an archive that a deletion has skipped takes its tenant for living

## Found by

A model, fixing [B3009](B3009-recovery-gave-a-deleted-customers-data-away.md).

## How it showed

A tenant is deleted with `--skip-archive`, another takes its name, and the fleet is lost before the archive's next round. `archive recover` brings the deleted tenant back under that name.

## Cause

Nothing that is left knows of the deletion. The archive is byte for byte that of a fleet in which the tenant lived on, where it must be recovered. So no recovery can tell the two apart.

## Fix

None. Only the fleet could prevent it, by giving no name away until every archive has noted its deletion. That was not built: a sign-up would wait for a daily timer, or for the very archive that the operator had to skip.

## Test

`pytest tests/clients -k B3222`, which is expected to fail.
