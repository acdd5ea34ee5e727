# B652: `reinstate --keep ledger` revives a rotated secret

## Found by

A model that reviewed revocations.

## Cause

A reinstated tenant had the secret of the head that was kept. If the ledger had lost a rotation and the operator kept a head from before it, the old secret worked again, and the new one did not.
A suspension or a revoked credential was carried over from the other heads, but a rotation was not.

## Fix

`Withdrawals` carries it too, so the old secret ends in the reinstatement's own fence.

A fence does not say how old its secret is, and those of level 6 never will. But a secret has been replaced if a fence has it, and a head that descends from that fence has another.
The fences are those of the heads, and the ledger's history. If exactly one head's secret is left, the tenant gets it. Otherwise it gets one that nobody knows, and the command says to rotate.

The highest generation would not do as a rule: a branch that has only booted many times still has the old secret. Nor would a rotation after the reinstatement, since the command can die in between.

## Cost

In doubt, clients are locked out until they have a new secret. The order is of level 7, so a fleet at level 6 refuses such a choice until `upgrade finish`.

## Test

`test_keeping_an_older_head_revives_no_secret` and `test_rotations_on_two_branches_end_each_other`. Both fail without the fix.
