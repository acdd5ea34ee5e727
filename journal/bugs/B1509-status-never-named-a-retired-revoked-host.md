# B1509: `status` never named a revoked host that had left the fleet file

## Found by

The model that recorded clients' requests.

## How it showed

After the ledger goes back, the runbook says to check that `status` names each revoked host. For a retired one, `status` was the same whether its revocation had returned or was lost.

## Cause

The list had only hosts that were in the file, expected, or answering.

## Fix

`status` names every revoked host, and its JSON has them as `revoked_hosts`.

## Test

`pytest tests/clients -k B1509`.

## Cost

A revoked host stays in the list for good.

## What failed

The first fix put them among `hosts`. The test of upgrades then waited for ever for all hosts to be reachable, as an operator's script would.
