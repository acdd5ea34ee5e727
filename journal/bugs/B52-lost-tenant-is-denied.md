# B52: a tenant that the ledger had lost was denied

## Found by

The models that tested the ledger and the operator's tools.

## How it showed

Hosts with no copy answered `WRONGPASS` as the old ledger started. `create` gave the name away once the holder had been down for 5 s. `tenant show` said that there was no such tenant.

## Cause

A host asked the others only in its own first seconds, and forgot an alarm after 5 s. The commands asked only for first-hand losses, or not at all.

## Fix

A host that has heard an entry which the ledger lacks [forces the group](../noticed-rewinds.md). Each host tells the ledger which lost tenants it keeps, and does so afresh after a forcing.
So the ledger itself says whether a name is free, is kept, or must wait for a host. Logins, sign-ups and commands all ask it. `status` names the hosts that it waits for.

In the first 5 s of a link or a leader, a host also asks the running hosts about an unknown name. Commands always do.

## Test

`pytest tests/clients -k B52`, and the story `a_keeper_that_is_cut_off_from_the_ledger_is_not_heard`.

## Cost

A mistyped name or a sign-up costs one more read of the ledger. A mistyped name can wait up to 4 s just after an election.
After a rewind or a forcing, a dead host stops sign-ups, clones and recoveries until it is revoked.

## What failed

Having every host save the lost heads would put every tenant's head on every host once a ledger was formatted again, and holders would hand a discarded head back to one another.
So only names are saved, and only their keeper ends them.

At first hosts passed their reports to each other, saved them, and each called the roll by itself. Level 8 still does. That left three holes: the commands did not ask, a keeper that was cut off from the ledger
answered from an old check, and a host that had not noticed the rewind itself denied the name. A still earlier roll call counted only the present leader's hearing, so any election began it again.

## The limit

If no running host has heard a lost entry, the disks are as after a plain power cut with the same hosts down. The name is then denied, and can be given away. Refusing would let one dead host stop all sign-ups.
[The tries at refuting that](../noticed-rewinds.md#the-limit) failed, and `docs/promises.md` states it.

No data is lost. When a holder returns, both tenants are kept until the operator chooses: see `test_a_lost_tenant_whose_name_was_given_away_loses_nothing`.
