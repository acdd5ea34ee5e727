# B49: `host revoke` took a tenant's only copy

## Found by

The model that tested the operator's tools.

## How it showed

With two copies, both holders could be revoked in turn, and so could the last one after the other had lost its disk.

## Cause

The check looked only at the names in the fence.

## Fix

Each of the host's tenants must be found whole on another host that answers, by opening the copy there. Nor may the host keep a head that the ledger has lost. `--force` skips that, since a stolen cell must still be shut out.

## Test

`test_revoke_refuses_the_last_host_that_has_a_tenant`, and `test_a_reported_loss_stands_while_its_keeper_is_down`.

## Cost

A refusal takes 2 s. A host with a refused tenant now needs `--force`.

## What failed

The first fix took the owner's word for its mirrors, and looked only at the ledger's heads. A reviewing model got past it both ways.

The check and the revocation are two steps, so two commands at the same moment can each count on the other's host.
