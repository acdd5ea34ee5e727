# B323: After some refused logins for another tenant, writes land on the first

## Found by

The model that [tried to break the fixes](../breaking-the-fixes.md) made after 0.5.0.

## How it showed

On a connection of one tenant's, each of these was refused, and a `SET` behind it was applied to that tenant, direct or relayed:

- `HELLO 4 AUTH other secret`
- `HELLO 2 AUTH other secret SETNAME "a b"`
- `MULTI`, `AUTH other secret`, `EXEC`
- `AUTH secret`, with the other tenant's secret alone
- `RESET`, which on Valkey ends the login

No stock client was seen to send these.

## Cause

The fix of [B287](B287-database-one-lands-on-zero.md) notes only a login that parses, names a tenant, and is outside a transaction.

## Fix

Any login that names another tenant counts, well formed or not, and in a transaction or not. So do a secret alone, and `RESET`.

A login inside a transaction was at first left out, because `test_no_error_splits_a_transaction` read keys straight after one. But the manual of 0.5.0 says that `AUTH` and `HELLO`
cannot be part of a transaction, so no program that follows it is affected. That test now logs in again before it reads. A login for the connection's own tenant still fails only its transaction.

## Test

`test_any_refused_wish_for_another_login_counts` and `test_a_login_in_a_transaction_counts_if_it_names_another_tenant`, in `tests/clients/test_refused_settings.py`.
