# B1163: a reused name forgets its idempotency key (open)

## Found by

The model that listed the known bugs of 0.7.0.

## How it showed

`acme` was created with one key and deleted, and then created with another and deleted. A repeat of the first request made a third tenant. The manual says that a key does not expire.

## Cause

A key's mark is kept in its tenant's fences, and `admin/src/create.rs` looks only at the name's latest tenant.

## Fix

None has been tried. Each new tenant could carry the marks of the name's earlier ones, which needs a bound.

## Test

`pytest tests/clients -k B1163`. It is expected to fail.
