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

With no proof even then, it asks every host for the [milestones](../stamps.md) that it has saved. It takes the ledger's word only if the group has them all.

## Test

`tests/clients/test_ledger_proofs.py` has both. Its case with 140 fences needs the milestones.

## Cost

About 500 bytes for each revoked host, in the snapshot, in each notice to a client and on each host. A check with no proof waits up to about 1 s for the other holders.

## What failed

Two short ways were dropped on paper. Refusing without proof would refuse healthy tenants whenever an old disk comes back. Letting the ledger learn unsigned revocations from hosts would
let one stolen host revoke all the others for good.

Release 0.6.0 called the case past 128 generations a limit, and its test demanded the stale value. That was wrong: one mark for each group is enough, and need not travel with each head.

A revoked host that reaches an old ledger before any other host does is let in until one has.
