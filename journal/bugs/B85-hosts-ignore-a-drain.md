# B85: Hosts ignored a drain after a reinstatement

## Found by

The model that tested the ledger.

## How it showed

After the ledger had gone back, `host drain` made no headway until the ledger's term had passed the old one.

## Cause

A client dropped any list of hosts from a lower term than it knew. With an equal term, it would have been sent only the changes to another leader's list.

## Fix

Lists of two leaders are ordered by when the client asked. A tenure counts from a random number, so two histories never share one.

## Test

`test_hosts_heed_a_drain_after_a_reinstatement` in `tests/clients/test_ledger_outages.py`.

## Cost

None.

## What failed

Nothing.
