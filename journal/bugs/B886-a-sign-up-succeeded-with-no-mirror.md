# B886: a sign-up succeeded for a tenant that took no writes

## Found by

The model that tested the operator's tools.

## How it showed

With its only mirror dead, a creation and each repeat got 201, while every write got `TRYAGAIN`.

## Cause

The owner answered once the tenant was served, and did not wait for a mirror.

## Fix

A creation with an idempotency key, and any repeat, wait until a mirror is whole. They fail once writes would be turned away.

**It is still open for a creation with no key.** The first try of a clone or a recovery does not wait either.

## Test

`test_no_sign_up_succeeds_until_its_tenant_takes_writes`, in `tests/clients/test_sign_ups.py`.

## Cost

A creation also waits for one mirror to attach. If none does, the tenant exists though the command has failed, and a repeat with its idempotency key gets it.

## What failed

Making every creation wait worked on real nodes, but left a creator with no key without its tenant's secret. It also shifted the simulator's schedules, and
`a_killed_host_is_replaced_without_waiting_for_a_timeout` then took 450 ms of its 400 on its slowest network. Why was not traced.
