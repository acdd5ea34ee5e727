# B49: `host revoke` took a tenant's only copy

## Found by

The model that tested the operator's tools.

## How it showed

With two copies, both holders could be revoked in turn, and so could the last one after the other had lost its disk.

## Cause

The check looked only at the names in the fence.

## Fix

Each of the host's tenants must be found whole on another host that answers, by opening the copy there and reading it through. Nor may the host keep a head that the ledger has lost. `--force` skips that, since a stolen cell must still be shut out.

The order names the hosts that the command knew to be revoked, and the first group takes it only if there are no others. Otherwise the command checks again.

## Test

`test_revoke_refuses_the_last_host_that_has_a_tenant`, `test_two_revocations_at_once_leave_a_tenant_one_of_its_holders`, `test_a_reported_loss_stands_while_its_keeper_is_down`, and
the ledger's `of_two_revocations_that_count_on_each_others_host_one_is_turned_away`.

`test_revoke_does_not_count_on_a_damaged_copy` has the damaged copy.

## Cost

A refusal takes 2 s. A host with a refused tenant now needs `--force`. A revocation takes one more entry of the first group's log.

Without `--force`, it takes as long as reading a copy of each of the host's tenants. A drained host has none.

## What failed

The first fix took the owner's word for its mirrors, and looked only at the ledger's heads. A reviewing model got past it both ways. Then two commands at the same
moment could each count on the other's host.

With one copy, a tenant that is created on the host or moved to it between the check and the order is not noticed. A drain first, as the runbook has it, keeps those away.

Opening a copy checks only its root. The model that tested the operator's tools changed one byte of the mirror's, and the only good copy was revoked.
