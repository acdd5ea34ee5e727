# B181: `--keep ledger` hid that a new secret was given up

## Found by

The model that reviewed the fixes to the operator's tools.

## How it showed

A lost head that differed only by its secret was shown as having no other writes. The hosts forgot it, so it could not be kept later.

## Cause

The default compared secrets and quotas, but the table and the hosts compared only writes.

## Fix

All three use `Lineage::covers`.

## Test

`test_a_quota_that_is_given_up_is_shown_and_can_still_be_kept`. It used a secret until [B652](B652-keep-ledger-revives-a-secret.md), since when no rotation is given up.

## Cost

A host that hears of a reinstatement only after the next change of secret or quota may report a left-out head that had no writes.

## What failed

Nothing.
