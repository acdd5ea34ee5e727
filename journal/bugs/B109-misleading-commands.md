# B109: commands that misled

## Found by

The models that tested the operator's tools and tried Keelbox as a new user.

## How it showed

`tenant list --host` of an unknown host was empty. `host resume` of a revoked host, and a move of a refused tenant to its owner, exited 0.

## Cause

Nothing checked the name. Revocations were read from the list of hosts that the present leader had heard. A move was done once its fence was in.

A client tries a group at its giver's address too, and `status` listed the answer "no such service" as a refusal. Cells are worked out from what hosts tell the leader, and a new
leader has heard none of that for up to 2 s.

## Fix

The name is checked, revocations come from the ledger's own set, and a move ends once the tenant is served.

That answer is only logged. The `Cells` line says that they are not known until each host that answers has told the leader its place, and `--json` has `cells_forming`.

## Test

`test_listing_an_unknown_hosts_tenants_is_an_error`, `test_a_revocation_outlasts_the_ledgers_leader`, and `test_a_move_of_a_refused_tenant_to_its_owner_fails`.

`tests/clients/test_operator_status.py` has the other two.

## Cost

None.

## What failed

Waiting for the hosts was dropped on paper: `status` would have been slow after every election. A fleet with no zones did not show the flicker.
