# B886: a sign-up succeeded for a tenant that took no writes

## Found by

The model that tested the operator's tools.

## How it showed

With its only mirror dead, a creation and each repeat got 201, while every write got `TRYAGAIN`.

## Cause

The owner answered once the tenant was served, and did not wait for a mirror.

## Fix

Every creation, clone and recovery, and any repeat, waits until a mirror is whole. It fails if none is within its patience.

## Test

`pytest tests/clients -k B886`.

## Cost

A creation also waits for one mirror to attach. If none does, the tenant exists though the command has failed, and the error says so. A repeat with its idempotency key gets it. With no key, it takes `tenant rotate-secret`, as after a lost reply.

## What failed

The first fix left out creations with no key, so that they would not lose their secrets. They then reported a tenant that took no writes.

Having the host wait for those too would slow `create-many`, which is for benchmarks and still returns once its tenants are served. So the command asks again instead, which costs it one more read of the ledger. The first test for this case put a file in place of the mirror's folder. That proved nothing, since the mirror sets such a file aside.
