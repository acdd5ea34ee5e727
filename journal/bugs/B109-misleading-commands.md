# B109: commands that misled

## Found by

The models that tested the operator's tools and tried Keelbox as a new user.

## How it showed

`tenant list --host` of an unknown host was empty. `host resume` of a revoked host, and a move of a refused tenant to its owner, exited 0.

## Cause

Nothing checked the name. Revocations were read from the list of hosts that the present leader had heard. A move was done once its fence was in.

## Fix

The name is checked, revocations come from the ledger's own set, and a move ends once the tenant is served.

## Test

`test_listing_an_unknown_hosts_tenants_is_an_error`, `test_a_revocation_outlasts_the_ledgers_leader`, and `test_a_move_of_a_refused_tenant_to_its_owner_fails`.

## Cost

None.

## What failed

Two parts were not traced, and are open: `status` can say that a replica refuses the command while the machine that takes its group is down, and its `Cells` line flickers after a restart.
