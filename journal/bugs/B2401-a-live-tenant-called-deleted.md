# B2401: a repeat was told that its live tenant had been deleted

## Found by

Sending each recovery twice at once, with one idempotency key, while nodes and the API were killed. It showed in 1 of 180.

## How it showed

A sign-up, clone or recovery got 409 `refused`: "this idempotency key made NAME, which has since been deleted". The tenant was there and served.
A portal that then took a new key, as told, got `already_exists`, and so had a tenant without its secret.

It needs no fault: only a name that has been used before, and two tries that overlap. With eight tries 3 ms apart, 0.8.0 refused 12 of 120. With new names it refused none.

## Cause

A try read the name's head, and found the tombstone of an earlier tenant. It then asked the ledger whether its key had ever made a tenant. If the other try had made one in between, it took that for a deleted one.

## Fix

On that answer it reads the head again, and refuses only if that is not the request's live tenant (`admin/src/create.rs`).

## Test

`pytest tests/clients -k B2401`.
