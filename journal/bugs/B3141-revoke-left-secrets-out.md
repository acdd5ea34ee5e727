# B3141: `host revoke` left out tenants whose secrets the host had seen

## Found by

A model, testing the archive. No release had it.

## How it showed

The command listed "the tenants whose secrets it may know", and the runbook said to replace those. It left out each tenant whose login the host had relayed, and the source of each clone that it had built. With none listed it said nothing.

## Cause

The list comes from the fences, which name only holders. Nothing records a relayed login or a loan of a key.

## Fix

The command and the runbook say that the host may know any tenant's secrets, and why. No honest list can be shorter for logins, since any host may relay for any tenant.

Every loan but [a restore's to a spare](B3423-a-restores-loan-to-a-spare-was-not-recorded.md) passes through `Admin::see_to_key`, which now records the host, the tenant and the key's id in the ledger's first group before it lends. The ledger refuses that for a revoked host, so no loan comes after the listing.
`host revoke` lists those tenants and rekeys them, and `tenant rekey --exposed` counts them until they have a new key.

A fence on the source that names the borrower was rejected. It would restart a tenant for each clone of it, and cannot be had from one that is deleted or whose group is down.

## Test

`pytest tests/clients -k B3141`.

## Cost

One write to the ledger for each loan, and at most 25 bytes that stay for each host and key. A fleet's recovery makes one for each tenant. A ledger that goes back forgets the loans since, which no host gives back.
