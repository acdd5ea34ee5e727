# B1511: the guide's steps left the API and the archivers behind

## Found by

The model that tested the operator's tools.

## How it showed

| Steps, followed word for word | Result |
|---|---|
| The upgrade, beside an `api serve` of 0.7.0 | The API exited with 78 at the finish |
| Spreading the ledger, or replacing its replicas | A restarted archiver could not reach the ledger |
| A second upgrade (found by reading) | `cp -n` kept the copy from the first, so the way back led two releases back |

## Cause

The steps named only the nodes, and gave every old program one name.

## Fix

They name the API and `archiver.toml`, and the copy is named for the release.

## Test

None: only the manual has changed. `upgrade finish` still cannot see an old API, which is a client like any other.

## Cost

None.
