# B839: a revoked operator's spare bundles shut the real replicas out

## Found by

The model that read the known limits.

## How it showed

A revoked operator started two spare bundles. The real replicas exited 78, and every tenant was down.

## Cause

Nodes take any higher serial that the authority has signed. Only the command `ledger replace` checks a credential.

## Fix

None: it is open. A serial should count only with an order that a standing operator has signed, shown in the greeting and passed on with the address. That needs new messages, and a rule for the serials already in use.

## Test

`pytest tests/clients -k B839`, which is expected to fail.

## Cost

None yet.

## What failed

No fix has been tried.
