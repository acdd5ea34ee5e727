# B3053: a starved host kept its tenants, and then its clients

## Found by

A model, testing the system at its limits.

## How it showed

In 0.9.0 a host with a third of the processor time that it needed kept its tenants, at a p99 of 1.3 to 1.7 s. [The first fix](../sick-hosts.md) moved them, but left three things:

- Its clients stayed connected, and were relayed at a p99 of 200 to 400 ms for as long as the shortage lasted.
- It needed a wait of 20 ms in three heartbeats of four. Time that a hypervisor steals comes at random, and seldom gives that.
- Nothing bounded the moves of a cell whose members were short by turns.

## Fix

[A debt](../sick-hosts.md#a-debt-in-place-of-a-quartile) replaces the quartile, and each spell in a cell doubles the debt that the others need. A host that stays gravely short sees its relayed clients off, once.

## Test

The tests in `view/strain.rs`, and in the simulator `a_host_with_half_its_time_stolen_sheds_its_tenants_unless_its_cell_has_too` and `tenants_do_not_run_from_a_shortage_that_goes_round_their_cell`.

## What is left

Waits are not normal again in 10 s for every client.

- A client that connects to the starved host again is relayed by it again. Refusing it would turn slow into dead for one that has no other address.
- A client of an unknown library that never pauses is seen off only after 15 s, as when a host stops. An earlier close could make it repeat writes.
- S3 connections and volumes are not seen off.
