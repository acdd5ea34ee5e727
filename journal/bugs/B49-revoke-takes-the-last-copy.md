# B49: `host revoke` took a tenant's only copy

## Found by

The model that tested the operator's tools.

## How it showed

With two copies, both holders could be revoked in turn, and so could the last one after the other had lost its disk.

## Cause

The check looked only at the names in the fence.

## Fix

Each of the host's tenants must be found whole on another host that answers, by its owner's report or by opening the copy. `--force` skips that, since a stolen cell must still be shut out.

## Test

`test_revoke_refuses_the_last_host_that_has_a_tenant`.

## Cost

A refusal takes 2 s. A host with a refused tenant now needs `--force`.

## What failed

The check and the revocation are two steps, so two commands at the same moment can each count on the other's host.
