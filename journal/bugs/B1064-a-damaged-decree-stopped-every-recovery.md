# B1064: one damaged decree stopped every recovery

## Found by

The model that tested the operator's tools.

## How it showed

One flipped bit, or a stray file, in `administrators/` failed both kinds of recovery, and no archiver mended it. The fix of B840 brought this, so no release has it.

## Cause

The reader failed at the first bad object, and the writer went by names alone.

## Fix

Names that are no digests are ignored. An archiver reads the objects at its start and hourly, and replaces damaged ones. A recovery upholds those that it can read, goes on, and names the others. `archive recover` then exits 1.

## Test

`pytest tests/clients -k B1064`.

## Cost

If a revocation is damaged and its fleet is lost, the operator must repeat it by hand.

## What failed

Refusing the recovery lost by reasoning. It guards against no attacker, who can remove the object instead.
