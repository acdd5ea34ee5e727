# B1401: an owner serves a tenant before its stand-in says that it was suspended

## Found by

It was a lead, which the model that fixed the ledger's bugs has reproduced.

## How it showed

With one copy, a tenant was suspended while its owner was down, so another host saved that fence. The ledger then went back, and the owner started before that host. It served the tenant.
Once the other host was back the tenant was refused, and `reinstate` kept the suspension. No write was lost.

## Cause

Unless the ledger has been forced, a first boot asks only the tenant's holders what they have seen. Any other host must find the loss itself, and then sound the alarm.

## Fix

None: this is open, and no fix was tried. Waiting for every host would let one dead host stop all boots after a plain power cut. Asking those that run would close the gap only for a stand-in that runs.

## Test

`pytest tests/clients -k B1401`, which is expected to fail.
