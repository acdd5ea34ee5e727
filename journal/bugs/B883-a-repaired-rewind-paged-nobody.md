# B883: a ledger that went back and was repaired paged nobody

## Found by

The model that tried the known limits on real nodes.

## How it showed

Every replica was put back on an old disk. A busy owner's next anchor repaired the chain, and no metric moved.

## Cause

The alert read only whether a head is lost now.

## Fix

A host notes when the ledger lacks a [milestone](../stamps.md) that this process has heard, or anchors that it is about to repair. Its metric then shows `ledger-went-back` for 5 minutes. `status` still shows only what needs a reinstatement.

## Test

`pytest tests/clients -k B883`.

## Cost

The page lasts 5 minutes even if the operator is quicker, and follows a forcing too.
