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

## A holder that was down before the rewind

A host that has found a group to lack a milestone now calls every other host until each has checked its heads and answered (`enclave/src/rewind/roll_call.rs`). Until then it gives `TRYAGAIN` for that group's unknown names, and creates no tenant there without `--force`.
It saves that all have answered, so a later election or restart stops nothing. An earlier fix counted only the present leader's hearing, and was undone for that. This one at first took any answer, even from a host that had yet to read the ledger.

The cost: after a rewind or a forcing, a dead host stops sign-ups until it is revoked, for up to a day. It stops clones and recoveries too, which have no `--force`, and `status` does not say so. The memo in `heads` has a new field, at level 8. The test is `pytest tests/clients -k B52`.

## Still open

A host that has not noticed the rewind still denies the name, and can give it away. It has lost its `heads`, or was down or cut off from before the ledger's copy was made. Borrowing the other hosts' milestones would narrow that, and was not built.

A keeper that stays up, cut off from the ledger, answers the roll call from a check that it made before the rewind. The name is then denied, and can be given away. The model that tried to break the roll call showed that, and it has no test.

While the keeper is down, `tenant show`, `suspend` and `delete` still say that there is no such tenant.

If no running host has noticed, the disks are as after a plain power cut with the same hosts down. Refusing then would let one dead host stop all sign-ups.

No data is lost. When a holder returns, both tenants are kept until the operator chooses: see `test_a_lost_tenant_whose_name_was_given_away_loses_nothing`.
