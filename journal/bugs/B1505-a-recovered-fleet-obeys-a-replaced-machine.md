# B1505: a recovered fleet obeys a replica's replaced machine

## Found by

The model that tested the operator's tools.

## How it showed

A replica is replaced twice. The fleet is then lost, and recovered from its archive with the same `authority.toml` and the same names. The first replacement starts, joins, and shuts the real replica out.

## Cause

Serials are neither in the archive nor in `authority.toml`, so the new fleet's begin at 0.

## Fix

`archive recover` of a whole fleet ends the spares, so a later machine needs an appointment. Every recovery from an archive also disowns the archived appointments that this fleet's roster lacks, with the new decree `Disown`.

## Test

`pytest tests/clients -k B1505`.

## Cost

Up to two decrees at a recovery, at level 8. The first needs an answer from each group.

## What failed

Ending the spares alone is not enough, since an appointment by `admin` or the authority stands in both fleets. Naming the ledger in each appointment lost by reasoning: `init` cannot tell a new fleet from an old one whose folder is made again.

## Still open

A machine can still shut the replica out if it starts before the recovery, or if `admin` or the authority appointed it and the archive never heard of that. The archive hears only of a bundle that has run, and `init` gives a replaced replica a new appointment with each new bundle. The second has a test that is expected to fail. New names for the replicas avoid both.
