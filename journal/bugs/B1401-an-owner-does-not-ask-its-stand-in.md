# B1401: an owner serves a tenant before its stand-in says that it was suspended

## Found by

It was a lead, which the model that fixed the ledger's bugs has reproduced.

## How it showed

With one copy, a tenant was suspended while its owner was down, so another host saved that fence. The ledger then went back, and the owner started before that host. It served the tenant.
Once the other host was back the tenant was refused, and `reinstate` kept the suspension. No write was lost.

## Cause

Unless the ledger has been forced, a first boot asks only the tenant's holders what they have seen. Any other host must find the loss itself, and then sound the alarm.

## Fix

An owner that has heard a lost entry [forces the group](../noticed-rewinds.md) before a leader or a witness answers it. Every host is then heard before the tenant's next fence.

The first fix, which level 8 keeps, had an only holder ask every host before its first boot. It missed a tenant with several copies whose holders had all been down, and an owner that was only paused.

## Test

`pytest tests/clients -k B1401`.

## Cost

After a rewind, no tenant of that group boots while any host has yet to answer, until that is revoked or `reinstate --without` is run.

## The limit

An owner that stopped before the ledger's copy was made cannot notice. Its disk and the ledger's are then as after a plain power cut with no suspension, so it serves the tenant until the stand-in is back.
[The tries at refuting that](../noticed-rewinds.md#the-limit) failed. `docs/promises.md` states it, and a test asserts it.
