# B55: A rewind past expired fences, and lost revocations (open)

## Found by

Reasoning, in [eras](../eras.md). Both parts are now shown on a real fleet.

## How it showed

The ledger and two holders go back. The third stays away while more than four fences are made and expire, which takes 366 days by default. It then takes the ledger's word.
Separately, a host that was revoked after the ledger's copies were made starts again.

## Cause

Descent is proved from fences, and with none left an honest ledger looks the same. A revocation is only an entry in the ledger, and hosts keep it in memory alone.

## Fix

The administrator now signs each revocation. Replicas pass the order on, and each host saves it in `<disk>/reports` and gives it back to any leader that lacks it.

For expired fences, see below.

## Test

`tests/clients/bugs/test_ledger_proofs.py` has both, expected to fail. The first passes with fences that are kept.

## Cost

None.

## What failed

Two short ways were dropped on paper. Refusing without proof would refuse healthy tenants whenever an old disk comes back. Letting the ledger learn unsigned revocations from hosts would
let one stolen host revoke all the others for good.
