# B3423: a restore's loan to a spare host was not recorded

## Found by

A model, testing the fix of B3141.

## How it showed

A cell was lost, and its tenant was restored with `--on`. That host offered the copy to a spare, whose disk failed it, and the next spare took it. The first had been lent the key, but `host revoke` did not list or rekey the tenant.

## Cause

Only the commands recorded their loans. This one goes from host to host, and only a spare that becomes the mirror is in a fence.

## Fix

The restoring host records the loan first, and passes the spare over if the ledger refuses or is silent. No other loan is made without a command.

## Test

`pytest tests/clients -k B3423`.

## Cost

One write to the ledger's first group for each spare that is tried. The ledger now takes that write from hosts too. So one whose bundle has leaked can record false loans until it is revoked, which cause needless rekeys and take room in the ledger. It cannot remove any. That is no new power, as such a host can also create tenants without end.
