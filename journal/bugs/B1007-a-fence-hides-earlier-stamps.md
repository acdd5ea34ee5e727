# B1007: a fence that is made while the holders are down hides their stamps

## Found by

The model that tried to break the fix of B801.

## How it showed

With one copy, the ledger went back across a power cut. `tenant set-quota` ran before the owner had started. The owner then served the old version.

## Cause

A change needs no holder to answer, and a holder reads only the stamps of the head's generation or later ones.

## Fix

None: this is open. A holder must read the stamps of commits that a fence has cut off, keep those segments, and offer them to `reinstate` as another branch. That was not built.

## Test

`pytest tests/clients -k B1007`, which is expected to fail.

## What failed

Making every change wait for a holder was dropped on paper, since no secret could then be revoked while a tenant's hosts are down.
