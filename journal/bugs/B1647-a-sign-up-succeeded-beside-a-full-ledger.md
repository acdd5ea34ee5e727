# B1647: a sign-up succeeded beside a full ledger

## Found by

The model that tested the operator's tools.

## How it showed

A sign-up got 201 for a tenant that took no writes.

## Cause

A full ledger keeps room for fences, so the creation lands. The host then waited only for a mirror.

## Fix

It also fails if the host knows the tenant's group to be full.

## Test

`pytest tests/clients -k B1647`.

## Cost

The tenant is made all the same, as the error says.

## Still open

A host learns that a group is full only when that rejects one of its anchors. Until then a sign-up still succeeds, and a test that is expected to fail shows it. Asking the replicas at each creation would make every sign-up wait for a hung one.
