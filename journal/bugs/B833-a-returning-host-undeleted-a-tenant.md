# B833: a reused name was recovered with the deleted tenant's data

## Found by

The model that tested the archive.

## How it showed

A tenant was deleted while its host was away, and its name was used again. The host came back. `archive recover --at` later gave the name the first tenant's data.

## Cause

The archiver took back its note of the deletion because one host still listed the tenant, and later dated it anew. The recovery chose among a name's tenants by those notes.

## Fix

Hosts only say whom to ask about. The ledger decides both the note and its withdrawal. A recovery chooses among a name's tenants by their points' signed times, so a late note does no harm either.

## Test

`pytest tests/clients -k B833` brings the host back, and checks the note and the recovery.

## Cost

One read of a head in each round, for as long as a host lists a deleted tenant.

## What failed

Asking the ledger would alone have passed the test. But a note is only as early as the round that makes it, so the choice had to stop resting on it.
