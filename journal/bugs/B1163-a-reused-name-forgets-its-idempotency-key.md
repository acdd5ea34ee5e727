# B1163: a reused name forgets its idempotency key

## Found by

The model that listed the known bugs of 0.7.0.

## How it showed

`acme` was created with one key and deleted, and then created with another and deleted. A repeat of the first request made a third tenant. The manual says that a key does not expire.

## Cause

A key's mark is kept in its tenant's fences, and `admin/src/create.rs` looks only at the name's latest tenant.

## Fix

The ledger keeps every chain's head, so it indexes their marks in memory. A creation that follows a tombstone asks it for its own.

## Test

`pytest tests/clients -k B1163`.

## Cost

It needs level 8. A creation with a key makes one more read if the name has been used before.

## What failed

Having each tenant carry the marks of the name's earlier ones was rejected, since that needs a bound.
