# B937: a plain revocation ended an administrator that had just been issued

## Found by

The model that reviewed the operator's orders.

## How it showed

An operator issued a credential while another revoked it, without `--with-issued`. The new credential was revoked too, and its label was used up.

## Cause

The list of the spared came from the command's first read, and the ledger did not check that it was still whole.

## Fix

Each try signs its decree from a fresh read. From level 8 the first group turns down a plain revocation that leaves something out, and the command tries again. At level 7 a race of one round trip is left.

## Test

`pytest tests/clients -k B937`.

## Cost

One more read of the ledger for each further try.

## What failed

Nothing.
