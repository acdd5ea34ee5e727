# B3044: bills vanished with the ledger

## Found by

A model, testing the archive of release 0.9.0.

## How it showed

After `ledger force`, `usage` exited 0 with no rows. After `reinstate`, a deleted tenant's bill was gone for good.

## Cause

`usage` listed the ledger's accounts, and dropped the counts of any other id. Deleted tenants' accounts [never came back](B3040-a-lost-tombstone-was-not-put-back.md).

## Fix

`reinstate` puts those back. Until it has, `usage` fails if some counts have no account, and a host keeps that tenant or is unheard.

If a deleted tenant's name was given away before `reinstate`, its row comes from its holders' tombstone, for as long as one of them answers.

## Test

`pytest tests/clients -k B3044`.

## Cost

Nothing, unless a group has been forced and some counts have no account. Each host then checks its heads.
