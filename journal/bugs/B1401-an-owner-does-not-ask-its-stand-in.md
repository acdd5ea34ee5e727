# B1401: an owner serves a tenant before its stand-in says that it was suspended

## Found by

It was a lead, which the model that fixed the ledger's bugs has reproduced.

## How it showed

With one copy, a tenant was suspended while its owner was down, so another host saved that fence. The ledger then went back, and the owner started before that host. It served the tenant.
Once the other host was back the tenant was refused, and `reinstate` kept the suspension. No write was lost.

## Cause

Unless the ledger has been forced, a first boot asks only the tenant's holders what they have seen. Any other host must find the loss itself, and then sound the alarm.

## Fix

In part. An only holder that has found the group to lack a milestone asks every host before its first boot. If one has been silent since the rewind, it makes the chain unchecked.

## Test

`pytest tests/clients -k B1401`. One of those is expected to fail.

## Cost

After a rewind, a tenant with one copy does not boot while any host has yet to answer, until `reinstate --without`.

## Still open

An owner that stopped before the ledger's copy was made cannot notice. Its disk and the ledger's are then as after a plain power cut with no suspension. Waiting for every host there would let one dead host stop all such tenants.

The model that tried to break this fix showed two more cases, which have no test. A tenant with several copies asks no stand-in, though it has some if all its holders were down. Nor does an owner that was only paused.
