# B46: a restore hid what it would lose

## Found by

The model that tested the operator's tools.

## How it showed

The tenant was told that no acknowledged write would be lost, and lost ten. While the ledger had gone back, `--on` a host with no copy appended the restore to the old ledger.

## Cause

The loss was the difference of two version numbers, which two branches share. A host with no copy has seen no head, and asked no holder. And a holder's silence passed for consent.

## Fix

The request says whether the backup holds the head's very version, and the enclave checks that with the token. In every other case the tenant is told that it loses writes, with no count.
The command asks every running host whether the ledger has gone back. The enclave asks the holders too, before a restore and before any change from outside.

A ledger goes back only across an election. So if enough holders to have acknowledged a write have been silent since the last one, the tenant is told that it loses writes. The restore then needs `--without` for those hosts, unless they are revoked.

## Test

`pytest tests/clients -k B46`.

## Cost

The request's format is now 2, so a tenant needs the new program to consent. A change from outside waits up to 1 s if no holder answers.
After a plain election too, a restore needs `--without` if two of the tenant's holders, or its only one, were down before it.

## What failed

A count of lost commits needs a proof of descent, which the tenant's offline program cannot check. It was dropped.

A holder that reaches the old ledger and then stops counts as heard, though it may have told no host. Demanding `--without` for every silent holder would break the released steps for a lost disk.
