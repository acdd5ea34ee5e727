# B55: A rewind past expired fences, and lost revocations

## Found by

Reasoning, in [eras](../eras.md). Both parts are now shown on a real fleet.

## How it showed

The ledger and two holders go back. The third stays away while more than four fences are made and expire, which takes 366 days by default. It then takes the ledger's word.
Separately, a host that was revoked after the ledger's copies were made starts again.

## Cause

Descent was proved from the ledger's fences alone, and with none left an honest ledger looks the same. A revocation was only an entry in the ledger, and hosts kept it in memory alone.

## Fix

The administrator now signs each revocation. Replicas pass the order on, and each host saves it in `<disk>/reports` and gives it back to any leader that lacks it.

Each holder already keeps its tenant's last 128 generations. A host that finds no proof in the ledger now borrows those from the other holders.

## Test

`tests/clients/test_ledger_proofs.py` has both. Its case with 140 fences is expected to fail.

## Cost

About 500 bytes for each revoked host, in the snapshot, in each notice to a client and on each host. A check with no proof waits up to about 1 s for the other holders.

## What failed

Two short ways were dropped on paper. Refusing without proof would refuse healthy tenants whenever an old disk comes back. Letting the ledger learn unsigned revocations from hosts would
let one stolen host revoke all the others for good.

This is still open: a holder takes the ledger's word if it has missed more than 128 generations whose fences have expired, or if no other holder answers. It could save the newest
entry of each group's [timeline](B33-two-histories.md) beside each head, and ask whether the ledger still has it. That mark would have to travel with every head that hosts show
each other, in a new format of `heads`, and was not built.

A revoked host that reaches an old ledger before any other host does is let in until one has.

## Settled in 0.6.0

What is left is a limit, and will not be fixed: a majority of the ledger has gone back, and the running nodes cannot tell that from an honest history. See [settled limits](../settled-limits.md) for where it is stated, and what its test now asserts.
