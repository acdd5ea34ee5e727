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

## While the holders are down

The running nodes are then just as they would be if the lost records had never been made.

A deletion cannot be taken back, so it waits for the holders [as a restore does](B46-restore-hides-the-loss.md), or for `--without`.

A leaked secret must be replaced even then, so a rotation, a revocation and a suspension go through. They used to cost the default of `reinstate`. It now keeps the lost writes together with what was withdrawn.
A new quota, credential or resumption still leaves the choice to the operator. `pytest tests/clients -k B120` shows the first two cases.
