# B3621: a tenant was denied while it was being reinstated

## Found by

A model, testing the archive.

## How it showed

The ledger was lost and forced. A request to the API got 409 before the reinstatement, and 200 after it. One that overlapped it got 404 `no_such_tenant`, for 9 of 12 tenants that were polled. A service could take that for "already deleted".

## Cause

The command read the name's head, found none, and asked the hosts whether the ledger had lost one. By then it was back, so that check passed, and the answer came from the first read.

## Fix

`may_deny` reads the head again after the check, and the lookup starts over if that has changed. An order that follows its tenant's chain had the same fault, and uses it too.

## Test

`pytest tests/clients -k B3621`.

## Cost

One more read of the ledger before a tenant is denied.
