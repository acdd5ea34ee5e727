# B3222: an archive that a deletion has skipped takes its tenant for living

## Found by

A model, fixing [B3009](B3009-recovery-gave-a-deleted-customers-data-away.md).

## How it showed

A tenant is deleted with `--skip-archive`, another takes its name, and the fleet is lost before the archive's next round. `archive recover` brings the deleted tenant back under that name.

## Cause

Nothing that is left knows of the deletion. The archive is byte for byte that of a fleet in which the tenant lived on, where it must be recovered. So no recovery can tell the two apart.

## Fix

Only the fleet can prevent it. A tombstone [holds its name](../names-and-ids.md#a-name-waits-for-the-archives) until every registered archive has noted the deletion, or is retired.

That had been rejected, as a sign-up might wait for a daily timer. But only the sign-up for that one name waits, another name will do, and `archive run --once` frees it.

## Test

`pytest tests/clients -k B3222`. The one that recovers from an old copy of the archive is expected to fail.

## What is left

A copy from before the note, or a retired archive, is again byte for byte that of a fleet in which the tenant lived on. The fleet cannot reach it, and no recovery can tell. Nor does a name wait for an archive that its group has not registered, such as a lost fleet's before its first round in the new one, or for any before `upgrade finish`.
