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

## What is left is a limit

A name is still denied, and can be given away, if all its holders were down before the ledger went back.

Take two runs. In the first, a tenant is created, the power fails, the ledger's old disks are put back, and the tenant's holders stay down. In the second, nobody creates it, the power fails, and the same hosts stay down.
Unless a creation waits for every host, some hosts have the same disks after both, and they may be the ones that run. The second run is a plain power cut, after which a sign-up must work with no operator. So it works in the first too.

No data is lost. When a holder returns, both tenants are kept until the operator chooses: see `test_a_lost_tenant_whose_name_was_given_away_loses_nothing`.

## A second opinion

A reviewing model refuted the limit: it is a trade against availability. Under B46's rule, `create` could need `--without`, and an unknown name could get `TRYAGAIN`. So the bug is open.

## A fix that was undone

That rule was built for a host that has found the ledger to lack a milestone. After any election, it would stop all sign-ups whenever a zone is lost with two hosts and a leader in it.

The model that tried to break it showed two faults. Only the present leader's hearing counted, so an election after a settled rewind stopped all creations for a day if a host was down. And a host that had not noticed the rewind still gave the name away.
A next try must save who has been heard since the rewind, and borrow the other hosts' milestones.
