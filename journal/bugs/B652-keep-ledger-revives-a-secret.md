# B652: `reinstate --keep ledger` revives a rotated secret

**Open.** [The manual states it](../../docs/internals/operations-details.md#what-a-reinstatement-keeps), but it falls short of R36, by which nothing that was taken back may return.

## Found by

A model that reviewed revocations.

## Cause

A reinstated tenant has the secret of the head that is kept. If the ledger has lost a rotation and the operator keeps a head from before it, the old secret works again, and the new one does not.
A suspension or a revoked credential is carried over from the other heads, but a rotation is not. The default choice keeps the rotation, and the table shows when one is given up ([B181](B181-given-up-secret-is-hidden.md)).

## The way out

Run `keelbox tenant rotate-secret` after the reinstatement. The old secret works until then.

## Test

None demands that the old secret stays ended.
