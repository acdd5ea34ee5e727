# B74: a lifetime with no leader stops its tenant

## Found by

The models that listed the known bugs, from the journal, the documents or an earlier check.

## How it showed

With no leader, one lifetime or S3 write stops its whole tenant. The manual was changed in `494043c`, and the code was not.

## Cause

See [the earlier page](../independent-check.md).

## Fix

None yet.

## Test

Expected to fail, and seen to fail on 0.4.0:

- `test_a_lifetime_with_no_leader_stops_no_plain_request` in `tests/clients/bugs/test_ledger_outages.py`

## Cost

None yet.

## What failed

No fix has been tried.
