# B886: a sign-up succeeded for a tenant that took no writes

## Found by

The model that tested the operator's tools.

## How it showed

With its only mirror dead, a creation and each repeat got 201, while every write got `TRYAGAIN`.

## Cause

The owner answered once the tenant was served, and did not wait for a mirror.

## Fix

A creation and its repeat wait until a mirror is whole, and fail once writes would be turned away.

## Test

`test_no_sign_up_succeeds_until_its_tenant_takes_writes`, in `tests/clients/test_sign_ups.py`.

## Cost

A creation also waits for one mirror to attach. If none does, the tenant exists though the command has failed, and a repeat with its idempotency key gets it.

## What failed

Nothing else was tried.
