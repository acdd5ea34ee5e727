# B531: a rolling upgrade on a starved machine gave a write `UNKNOWN`

## Found by

`scripts/roll` from an optimised 0.6.0 to a development build, after the fix of [B530](B530-an-unsent-write-was-called-unknown.md). It had four cores, and the machine's load average was about 95.

## How it showed

One write got `UNKNOWN`, which fails the script. None of 228,982 answers was wrong, and the upgrade finished. The run was not repeated.

## Cause

Unknown, since the load keeps only a failure's first word. Hosts of 0.6.0 still have B530, and relayed for about half of the run.

Three such runs at once also gave Redis clients 535 of "the tenant's owner was lost before it answered". A stopping host gives its last replies 100 ms, which a starved one may miss. That has not been shown.
