# B1062: a recovery at a time gave a name its deleted tenant's data

## Found by

The model that tested the operator's tools.

## How it showed

A name was deleted and used again between two rounds. `archive recover --at`, with a time after both, gave it the former customer's data and exited 0.

## Cause

The time was compared with the round that found the deletion. A tombstone has no date.

## Fix

If the name has had a later tenant, the earlier one is recovered only for a time that its own points reach, and the command says which tenant it took. For a time after those it fails for that name, and points to `tenant recover`.

## Test

`pytest tests/clients -k B1062`.

## Cost

The operator must choose by hand for such a name, even if the earlier tenant was only idle at that time.

## What failed

Nothing.
