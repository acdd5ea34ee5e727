# B841: `--with-issued` spared another operator

## Found by

The model that tested the operator's tools.

## How it showed

admin issued alice, who issued bob and carol. bob revoked admin with `--with-issued`, and alice and carol still worked.

## Cause

A decree can spare only what its subject issued directly. To spare the caller, it spared the whole branch.

## Fix

Each issuer between the subject and the caller gets a decree of its own, which spares only the next on that line. The caller and what stems from it stay. A repeat finishes an interrupted command.

## Test

`pytest tests/clients -k B841`.

## Cost

One decree for each such issuer.

## What failed

Nothing else was tried.
