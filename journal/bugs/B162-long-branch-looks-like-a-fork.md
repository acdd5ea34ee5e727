# B162: a branch of over 128 fences looks like a fork

## Found by

The model that tested the operator's tools after the first fixes.

## How it showed

The ledger went back past a restore and 135 more fences. `reinstate --yes` asked for a choice, though nothing had forked. Afterwards `audit` showed no restore, and said that fences had expired.
No data was lost.

## Cause

A lineage keeps 128 generations (`KEPT_SPANS`), so it no longer reached the ledger's head.

## Fix

In part. `audit` now says from which generation a reinstated branch is known, and that a restore may lie before it. An unprovable receipt is no longer put down to expiry alone.

`reinstate` still asks for a choice. The proof is gone with the ledger, and a holder cannot keep a lineage without bound for thousands of tenants. Any bound has the same case just past it.

## Test

`pytest tests/clients -k B162` asserts that the tenant is refused and left to the operator, that `--keep` serves it, and what `audit` then says.

## Cost

None.

## What failed

A default by generation numbers is the rule that lost writes in 0.3.0, so it was not tried. It is the limit that is left of [B55](B55-rewind-past-expired-fences.md).

## Settled in 0.6.0

What is left is a limit, and will not be fixed: a majority of the ledger has gone back, and the running nodes cannot tell that from an honest history. See [settled limits](../settled-limits.md) for where it is stated, and what its test now asserts.

## A limit

It is stated in [the runbook](../../docs/operators.md#the-ledger-has-gone-back). One more try at refuting it failed, by reasoning. A Merkle tree over the generations would fit in a fence, but a proof that one tree extends another needs nodes from between them.
Nobody knows beforehand where the ledger will go back to, so a holder would have to keep them all. A Bloom filter is bounded, and its false yes would give up writes.
