# B839: a revoked operator's spare bundles shut the real replicas out

## Found by

The model that read the known limits.

## How it showed

A revoked operator started two spare bundles. The real replicas exited 78, and every tenant was down.

## Cause

Nodes took any higher serial that the authority had signed.

## Fix

Once an operator is revoked, a later machine counts only with a warrant that a standing operator has signed. [The design](../warrants.md) has its own page.

It needs level 8. A replica that 0.7.0 replaced has no warrant, so a copy of that very spare can still run as its twin until it is replaced again.

## Test

`pytest tests/clients -k B839`, and `cargo test -p keelbox-wire --test serials`.

## Cost

One more decree at the first revocation of an operator. A replaced replica signs once for each link, and its peers look at the roster at each read and write. That was not measured.

## What failed

See the design.
