# B52: a tenant that the ledger had lost was denied

## Found by

The models that tested the ledger and the operator's tools.

## How it showed

Hosts with no copy answered `WRONGPASS` as the old ledger started. `create` gave the name away once the holder had been down for 5 s. `tenant show` said that there was no such tenant.

## Cause

A host asked the others only in its own first seconds, and forgot an alarm after 5 s. The commands asked only for first-hand losses, or not at all.

## Fix

- A host asks all running hosts about an unknown name while its link to the ledger, or the leader of the first group or of the name's, is under 5 s old. They answer from memory, and the asker checks with the ledger.
- A report stands until its keeper ends it, is revoked, or the ledger has the tenant again. A keeper that goes quiet is asked.
- Every command that finds no living tenant asks the hosts, and counts what they have heard from a keeper that is silent.

## Test

`test_no_host_denies_a_lost_tenant_as_the_old_ledger_starts`, and `test_a_reported_loss_stands_while_its_keeper_is_down`.

## Cost

A mistyped name costs one more round trip to the ledger, and can wait up to 4 s just after an election. A command on an unknown name takes up to 2 s if a host hangs.

## What failed

Having every host save the lost heads would outlast restarts. But a ledger that was formatted again would put every tenant's head on every host, and holders would hand a discarded head back to one another.
So a name is still denied if its holders were all down before they could report it, or if they are down and the host that is asked has restarted.
