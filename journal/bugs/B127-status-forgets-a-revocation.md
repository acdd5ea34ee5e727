# B127: `status` forgot a revocation at the next election

## Found by

The model that tested the operator's tools.

## How it showed

A revoked host was shown as down, and not as revoked, once the ledger had a new leader.

## Cause

The mark came from the list of hosts that the present leader had heard.

## Fix

Every command takes it from the set of revoked hosts, which each replica announces.

## Test

`test_status_names_a_revoked_host_after_an_election`.

## Cost

None.

## What failed

Nothing.
