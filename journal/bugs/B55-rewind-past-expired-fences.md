# B55: A rewind past expired fences, and lost revocations (open)

## Found by

Reasoning, in [eras](../eras.md). Both parts are now shown on a real fleet.

## How it showed

The ledger and two holders go back. The third stays away while more than four fences are made and expire, which takes 366 days by default. It then takes the ledger's word.
Separately, a host that was revoked after the ledger's copies were made starts again.

## Cause

Descent is proved from fences, and with none left an honest ledger looks the same. A revocation is only an entry in the ledger, and hosts keep it in memory alone.

## Fix

None was built. These are left to try:

- A host could save the newest entry of each group's [timeline](B33-two-histories.md) that it has heard of, and ask whether the ledger still has it. That would prove a rewind, or
  its absence, with no fence, and so would mend [B86](B86-lost-fences-refuse-a-tenant.md) too. It changes the hosts' `heads` file.
- The administrator could sign each revocation. Hosts could then save it, and give it back to a ledger that lacks it.

## Test

`tests/clients/bugs/test_ledger_proofs.py` has both, expected to fail. The first passes with fences that are kept.

## Cost

None.

## What failed

Two short ways were dropped on paper. Refusing without proof would refuse healthy tenants whenever an old disk comes back. Letting the ledger learn unsigned revocations from hosts would
let one stolen host revoke all the others for good.
