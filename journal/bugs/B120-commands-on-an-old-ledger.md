# B120: commands appended to a ledger that had gone back

## Found by

The model that tested the operator's tools.

## How it showed

`rotate-secret`, `set-quota` and `delete` exited 0 on a refused tenant, and were undone when the newest disks came back.

## Cause

The owner declined, so the command asked any host. One with no copy had seen nothing, and fenced the old head.

## Fix

Before it goes outside, the command asks every running host whether the ledger has lost a head of the tenant. The host that signs asks the holders too.

## Test

`test_no_command_appends_to_a_ledger_that_has_gone_back`, and `checks/sim/tests/stories/orders_at_random.rs`.

## Cost

A change from outside takes up to 2 s more if a host hangs, and 1 s more if no holder answers.

## What failed

No fix is possible while every host that remembers is down. The running nodes are then just as they would be if the lost records had never been made, and the command must work
in that case. [The promises](../../docs/promises.md#a-ledger-that-goes-back) say so. `tests/clients/test_ledger_silent_holders.py` shows it, and that the operator must choose once such a host is back. A leaked secret must be replaced even then. A tombstone settles the lost heads, which is what the operator asked for.

## Settled in 0.6.0

What is left is a limit, and will not be fixed: a majority of the ledger has gone back, and the running nodes cannot tell that from an honest history. See [settled limits](../settled-limits.md) for where it is stated, and what its test now asserts.

## Open again

A rotation still goes through on the old ledger while the only holder is down. The command could demand that the operator names the silent host. That has not been tried.
`test_no_command_changes_an_old_ledger_unasked_while_a_holder_is_silent` shows it, and is expected to fail.
