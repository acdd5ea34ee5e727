# B3290: the wait for hosts misses one that joined after the copy

## Found by

A model, testing the fix of [B3029](B3029-an-old-owner-outran-the-forcing.md). Release 0.9.0 does the same.

## How it showed

The ledger and host-0 went back to copies from before host-1 had joined. Host-1 ran, had a newer write, and reached the group 2 s after its start. Host-0 had served the old value by then, and acknowledged a write on it.

## Cause

[The wait](../the-wait-for-hosts.md) ends once every host that the group knows has been judged, and it knows only those of its old disks. None of those remembered the newcomer.

## Fix

The wait always takes its 3 s. [Nothing cheaper is whole](../the-wait-for-hosts.md#why-it-never-ends-early).

Its two other early ends had the same fault, and went too. A host with a slightly newer disk could force the group, and the check after that asked only the hosts that it knew. And the operator's `admin.toml` may lack a host.
The entry that ends the wait also enrols every host that was heard, so that no roll call begins without one.

## What is left

A group whose log has never had a muster or a record does not wait. So a copy from between `format-ledger` and the first start passes for a new ledger until a host that has run is judged. It has no tenant to serve wrongly. But a host with an empty disk can give a lost name away.

## Test

`pytest tests/clients -k B3290`, and `a_host_that_joined_after_the_copy_is_heard_before_anybody_is_answered` in `crates/ledger/tests/ledger/gathering.rs`. The model's flaw `WaitsForKnownHosts`.
`a_copy_from_before_the_first_start_waits_too` is expected to fail.

## Cost

Every outage in which most of a group's replicas start again is 3 s longer, and so is `ledger force`. So is a survivor's restart in a group of three with one member excused.
