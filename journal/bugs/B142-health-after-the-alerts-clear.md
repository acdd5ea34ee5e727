# B142: `/health` said 503 after the alerts had cleared

## Found by

CI.

## How it showed

All hosts but one were killed, and one of them was started again. When no alert paged any more, the survivor's `/health` still said 503.

## Cause

Not traced. It may be that the alert can clear before the tenants have their second copy, and so that the test asks too early.

## Fix

None.

## Test

`test_a_hung_replica_and_lost_hosts_page` in `tests/clients/test_live_alerts.py`. It failed once, and passed three runs that were made to see how
often it fails. It is not marked as open, since that would hide its other checks.

## Cost

None.

## What failed

Nothing was tried.
