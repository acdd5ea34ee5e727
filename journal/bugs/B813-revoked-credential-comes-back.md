# B813: a revoked credential came back

## Found by

The model that reviewed the code.

## How it showed

An owner hung just after it fenced `credential add`. The label was revoked, and the waiting command added it again.

## Cause

The command asked whether the head was as wanted, and not whether its change had landed.

## Fix

That of B812: the fence that added the label ends the order, whatever follows it.

## Test

`pytest tests/clients -k B813`.

## Cost

As for B812.

## What failed

Nothing else was tried.
