# B84: the first group stops other groups

## Found by

The model that tested the ledger.

## How it showed

With group 0 down, restarted hosts take no writes for a healthy group's tenant.

## Cause

By reading, and not yet confirmed: `mirror/src/directory.rs:43`; also `placement/src/health.rs:210`.

## Fix

None yet.

## Test

Expected to fail, and seen to fail on 0.4.0:

- `test_restarted_hosts_serve_a_healthy_groups_tenant_while_the_first_group_is_down` in `tests/clients/bugs/test_ledger_outages.py`

## Cost

None yet.

## What failed

No fix has been tried.
