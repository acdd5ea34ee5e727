# B48: an interrupted command undid a later one

## Found by

The model that tested the operator's tools.

## How it showed

A host's links to the ledger stalled. An interrupted `set-quota` landed after a later one had exited 0, and an interrupted `create` brought back a name that had been created and deleted since.

## Cause

A `set-quota` that found its value already there appended nothing, so the earlier fence still had its slot. A creation named nothing that came before it.

## Fix

`set-quota` and `move` always fence. A move names the generation that it expects, and an order to stay waits for a move that is under way, which used to carry on afterwards. A creation goes to the ledger as `Write::Create`, with the name's last tenant, and the ledger rejects it if another has had the name since. A `delete` that finds a tombstone bars it, which rejects such a creation too, and a new `create` lifts the bar.

## Test

`test_an_interrupted_command_does_not_undo_a_later_one`, `test_an_interrupted_move_does_not_undo_an_order_to_stay`, `checks/sim/tests/stories/orders_at_random.rs`, and the ledger's `a_creation_follows_only_the_tenant_that_it_names`.

## Cost

Two new operations in the ledger's links and log. Records keep their format. A repeated `set-quota` or `move` costs one fence.

## What failed

Putting the predecessor in the creation's `previous` would have broken outside verifiers. Deriving the id from it would give two tenants one id after the ledger goes back.

The first fix left out the `delete` that finds a tombstone, and the random test found it.

An interrupted `create` can still land late, if no command about that name has succeeded since. That is no fault: its outcome is unknown, as that of any request with no answer is, and it undoes
nothing. If it lands ahead of a later `create`, that one fails and prints no secret, just as if the first had landed at once. `test_a_late_creation_and_its_repeat_make_one_tenant` checks that.
