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

Reports are saved in `<disk>/reports`. While their keeper is silent, each host that has one passes it on to every new process.

## Test

`test_no_host_denies_a_lost_tenant_as_the_old_ledger_starts`, `test_a_reported_loss_stands_while_its_keeper_is_down`, and `test_a_reported_loss_outlasts_the_processes_that_heard_it`.

## Cost

A mistyped name costs one more round trip to the ledger, and can wait up to 4 s just after an election. A command on an unknown name takes up to 2 s if a host hangs.

## What failed

Having every host save the lost heads would put every tenant's head on every host once a ledger was formatted again, and holders would hand a discarded head back to one another.
So only names are saved, and only their keeper ends them.

A name is still denied if all its holders were down before the ledger went back. No fix is possible: every running node then has the very state that it would have had if
the tenant had never been made. The only safe rule would deny no name and create no tenant while any host is down.

`tests/clients/test_ledger_silent_holders.py` shows it, and that the operator must choose once such a host is back.

## Settled in 0.6.0

What is left is a limit, and will not be fixed: a majority of the ledger has gone back, and the running nodes cannot tell that from an honest history. See [settled limits](../settled-limits.md) for where it is stated, and what its test now asserts.

## Open again

A creation under a lost name still goes through on the old ledger while the only holder is down. The command could demand that the operator names the silent host. That has not been tried.
`test_no_command_changes_an_old_ledger_unasked_while_a_holder_is_silent` shows it, and is expected to fail.
