# B86: A lost file of fences refuses a healthy tenant (open)

## Found by

Reading the manual.

## How it showed

A file of fences is lost on every replica. A host that has missed more than four of a tenant's fences then refuses it.

## Cause

The host cannot prove that the ledger's head descends from the one that it saw, and a missing file must not excuse a rewind.

## Fix

None was tried. The first idea under [B55](B55-rewind-past-expired-fences.md) would give the proof.

## Test

`tests/clients/bugs/test_ledger_proofs.py`, expected to fail.

## Cost

None.

## What failed

Nothing was tried.
