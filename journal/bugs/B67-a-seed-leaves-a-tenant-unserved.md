# B67: a seed leaves a tenant unserved

## Found by

The models that listed the known bugs, from the journal, the documents or an earlier check.

## How it showed

Seed 40211348 leaves a tenant unserved. Its log shows one of two copies damaged and the other destroyed, so the simulator may expect too much. The
survivor retries every 3 s, and clients hear only that the owner is down.

## Cause

See [the earlier page](../bugs-simulation.md).

## Fix

None yet.

## Test

None. A seed replays only on the commit that it was found on.

## Cost

None yet.

## What failed

No fix has been tried.
