# B46: a restore hid what it would lose

## Found by

The model that tested the operator's tools.

## How it showed

The tenant was told that no acknowledged write would be lost, and lost ten. While the ledger had gone back, `--on` a host with no copy appended the restore to the old ledger.

## Cause

The loss was the difference of two version numbers, which two branches share. And a host with no copy has seen no head, and asked no holder.

## Fix

The request says whether the backup holds the head's very version, and the enclave checks that with the token. In every other case the tenant is told that it loses writes, with no count.
The command asks every running host whether the ledger has gone back. The enclave asks the holders too, before a restore and before any change from outside.

## Test

`tests/clients/test_restores.py`.

## Cost

The request's format is now 2, so a tenant needs the new program to consent. A change from outside waits up to 1 s if no holder answers.

## What failed

A count of lost commits needs a proof of descent, which the tenant's offline program cannot check. It was dropped.

No fix is possible while every host that remembers is down. The running nodes are then just as they would be if the lost records had never been made, and the command must work
in that case. [The promises](../../docs/promises.md#a-ledger-that-goes-back) say so. `tests/clients/test_ledger_silent_holders.py` shows it, and that the operator must choose once such a host is back. That is how a tenant whose only disk is gone gets restored. So the message speaks only of what the ledger has recorded.

## Settled in 0.6.0

What is left is a limit, and will not be fixed: a majority of the ledger has gone back, and the running nodes cannot tell that from an honest history. See [settled limits](../settled-limits.md) for where it is stated, and what its test now asserts.

## Open again

A restore still goes through on the old ledger while the only holder is down. The command could demand that the operator names the silent host. That has not been tried.
`test_no_command_changes_an_old_ledger_unasked_while_a_holder_is_silent` shows it, and is expected to fail.
