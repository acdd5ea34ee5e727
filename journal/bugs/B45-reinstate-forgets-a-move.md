# B45: `reinstate` forgot a move

## Found by

The model that tested the operator's tools.

## How it showed

A tenant moved to another cell with no write, and the ledger went back to before the move. `reinstate --yes` exited 0, and the tenant was refused for good.

## Cause

Both heads had the same writes, and the first in the list won. That was the ledger's, whose holders had removed their copies. Nothing looked at the tenant afterwards.

## Fix

- Of the heads that give nothing up, the default is the one that descends from the most others.
- The fence names the running holders of all the other heads as former holders. So `--keep ledger`, or a fork with a move on one side, heals from where the bytes are.
- The command waits until each tenant is served, and otherwise names it and exits 3.

A lead was run down with it: an enclave signed a reinstatement for any head, so an administrator's own client could have rolled a tenant back without its consent. The enclave
now reads the chain's fences, and refuses a head that the chain has passed, or one whose ancestors differ from those that its fence names.

## Test

`checks/sim/tests/stories/reinstatements.rs`, and `test_reinstate_exits_3_if_it_leaves_a_tenant_refused`.

## Cost

`reinstate` takes its whole time-out to report a tenant that stays refused. The order has one more field. A head that was left out cannot be kept once the fences since have expired.

## What failed

Choosing the descendant was not enough: `--keep ledger` after a move still stranded the bytes.

A reviewing model found two faults in the first fix. The check of ancestors wanted 129 generations where a host keeps 128, which refused a long chain's second reinstatement. And a repeat of
the command exited 0 on a tenant that the first run had left refused.
